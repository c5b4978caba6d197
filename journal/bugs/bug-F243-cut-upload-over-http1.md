# F243: Over HTTP/1.1, an early-answered upload that was cut still exited with 0

The client's fix tester found it. Node answered 202 and was killed, with a tenth of the upload read.

**Cause.** The fix of F213 took any end of an HTTP/1.1 connection for a server that declines the rest.

**Fix.** An upload that was not wholly written is reported as unknown.

**Cost.** So is one that an HTTP/1.1 server declines by closing after a success, since the two cannot be told apart. A cut of what
is still in the kernel's buffers is not seen.

**Test.** `wires::an_early_answered_upload_that_is_cut_over_http1_is_reported`.
