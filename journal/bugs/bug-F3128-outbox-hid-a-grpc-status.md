# F3128: the outbox reported a declined gRPC call as a plain 200

The outside test of leads from the design found it.

**Cause.** The trailers were dropped.

**Fix.** They follow the result's headers, and the command prints `grpc_status`. A refusal is judged by its gRPC status too.

**Cost.** None.

**Test.** `a_result_has_its_grpc_status_and_one_for_a_stale_token_is_none`.
