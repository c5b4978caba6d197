# F130: A drain cut HTTP/2 responses after 10 s

The stress tester found it. On a slow link, 28 to 43 of 100 tiles failed, well within `drain_timeout`.

**Cause.** A request stopped counting once h2 had its bytes, and a connection with no request was dropped after 10 s. The wait for the client's close
had the same limit. HTTP/1.1 had the first fault too.

**Fix.** A request runs until its bytes are with the kernel. In a drain, an HTTP/2 connection then waits for the client to close.

**Cost.** An HTTP/2 client that does not close makes a drain take all of `drain_timeout`.

**Test.** `drains::responses_that_wait_for_a_slow_client_are_not_cut`.
