# F3001: A charged gRPC payment was stored as DEADLINE_EXCEEDED

The outside test of payments found it. A grpcio handler sent `larkwire-result` as a header, and the caller's deadline passed before its message. Every retry was told that the payment had failed.

**Cause.** A mark in the head vouched for a status that the library wrote afterwards.

**Fix.** `Ended::marks` lets the head vouch only for `OK` in a forward, with or without `settle_path`. In the answer to a question it vouches for the statuses that no library gives.

**Test.** `settling::grpc::a_mark_in_the_head_does_not_vouch_for_a_status_that_a_library_may_write`.

**Cost.** A decline with its mark in the head takes one question. One that is saved as `INTERNAL` or `UNAVAILABLE` needs its mark in a trailer, or stays in doubt.
