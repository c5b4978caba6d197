# F1427: a compressed gRPC-Web `UNAVAILABLE` was stored as the result

The outside test of F1202's fix found it, with a mock proxy.

**Cause.** The edge read the status only from a plain body and a plain frame.

**Fix.** It decodes both first, up to 64 KiB. A status that is missing or still cannot be read (F1477) is stored, which is part of [F1202](../../docs/reference/known-issues.md), as is a proxy's error page (F1424).
Doubting those would leave every long gRPC-Web receipt in doubt.

**Cost.** One decoding for each gRPC-Web payment. Not measured. [The rest of that fix](bug-F1202-sidecars-503-is-stored.md) reads longer bodies, and has the memory budget count the decoding.

**Test.** `codings::a_compressed_grpc_web_status_counts_as_a_plain_one_does`, which failed first.
