# F966: A gRPC payment that an operator settled failed at every retry

The outside test of leads found it with grpcio.

**Cause.** `resolve` stores only headers, and a status before the messages is not read.

**Fix.** A replay moves it to the trailers. A gRPC response with no status is refused.

**Test.** `takeovers::a_grpc_status_from_an_operator_follows_its_messages`.

**Cost.** None.
