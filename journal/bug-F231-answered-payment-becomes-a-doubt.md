# F231: A payment that its backend had answered was left in doubt

The edge's fix tester found it. Under Hypercorn, a handler that needed no body answered 200 to 250 kB. The server neither read the rest nor
reset the stream, and 16 of 16 payments were left in doubt. The fix of [F157](bug-F157-late-upload-of-a-payment-is-cut.md) had caused it.

**Cause.** Any failure of the upload failed the response, though that had come whole.

**Fix.** The upload still goes on for as long as it moves, and a drain waits for it. But if the backend takes nothing for `body_timeout`, or its
connection ends, a whole response stands. RFC 9113 section 8.1 lets a server finish early only if its response does not depend on the rest. A
202 says that the work is still to come, so it still leaves a doubt, as does a reset for a fault.

Storing the answer at once was rejected: a drain that ran out would then cut a moving upload after its 200, which was F45.

**Cost.** The client waits for `body_timeout` if the backend keeps the stream open. A backend that answers 200, needs the body, and reads none
for that long looks the same as one that needs none, and its 200 is now stored. That was already so for a body that fits the stream's window.

**Test.** The three in `unread_payments`. `http2::a_body_that_stays_unread_after_its_request_has_ended_holds_up_no_other` expects a payment's
200 again.
