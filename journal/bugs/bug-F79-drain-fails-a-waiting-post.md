# F79: Over TCP, a drain failed a POST that was waiting for a stream

The client tester found it. The 257th of 300 POSTs was never sent, and ended as unknown.

**Cause.** hyper parked one request, and dropped it without handing it back.

**Fix.** A request waits in the client until the server allows another stream, so it is known to be unsent. h2's own queue would
not do, since it sends the head of a request that has been cancelled.

**Cost.** None.

**Test.** `wires::a_drain_fails_no_post_that_was_waiting_for_a_stream`.
