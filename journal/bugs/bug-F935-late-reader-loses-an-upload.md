# F935: a backend that read later than `body_timeout` lost an upload that had got 200

The journal suspected it, and an outside test showed it. It got 124,750 of 140,000 bytes.

**Cause.** The success was passed on once the edge's kernel had the body, and the later reset discarded what was still there.

**Fix.** The success waits until the backend's side has acknowledged all of it. See [framing](../framing.md).

**Test.** `framing::an_upload_that_got_a_success_is_there_however_late_its_backend_reads`.

**Cost.** Such an upload now ends as unknown, as longer ones did. A success that comes before its upload's end may wait 10 ms more.
