# F970: A gRPC retry got 422 if only its compression differed

The outside test of leads found it with grpcio.

**Cause.** Only `content-encoding` was undone.

**Fix.** Up to 1,024 messages are decoded by their `grpc-encoding`.

**Test.** `codings::a_grpc_retry_may_differ_in_its_compression`.

**Cost.** A call with that header waits for a turn to compute.
