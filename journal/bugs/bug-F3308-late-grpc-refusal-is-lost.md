# F3308: A gRPC refusal that followed its head never reached the app

The outside test of the core found it. The handler sent metadata, and refused 50 ms later. The payment was forwarded 17 times in 30 s, and ended as unknown.

**Cause.** The head had left as a stream's, so the edge could only break the response.

**Fix.** Under `settle_path` or `backend_deduplicates`, a gRPC head waits up to 10 s for its first message.

**Test.** `settling::grpc::a_refusal_that_comes_long_after_its_head_reaches_its_caller`.

**Cost.** Early metadata reaches the client later. A refusal after 10 s, or after a message, still breaks the response.
