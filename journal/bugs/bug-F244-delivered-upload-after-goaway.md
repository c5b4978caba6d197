# F244: An upload that arrived whole during a graceful shutdown was called unknown

The client's fix tester found it. The fix of F213 had caused it, and no release has it.

**Cause.** Only the second of two pings allowed for a connection that had ended in good order.

**Fix.** Both do.

**Cost.** None.

**Test.** `http2::an_early_answered_upload_that_arrives_during_a_graceful_shutdown_is_delivered`.
