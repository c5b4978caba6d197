# F231: A payment that its backend has answered is left in doubt

The edge's fix tester found it. Under Hypercorn, a handler that needed no body answered 200 to 250 kB. The server neither read the rest nor
reset the stream, and 16 of 16 payments were left in doubt. The fix of [F157](bug-F157-late-upload-of-a-payment-is-cut.md) had caused it.

**Cause.** An upload that stalls or breaks fails its response, though that has come whole.

**What we tried.** We let a whole response other than 202 stand after a stall or a lost connection, since RFC 9113 section 8.1 has a server finish
early only if its response does not depend on the rest. The case passed. A second reader pointed out that this can store a 200 for a body that
the backend needed and never got, which is worse than a doubt. We undid it.

**No fix is possible.** One backend answers 200 and never wants the body. Another answers 200, means to read the body next, and freezes or
loses its connection. Both send the same response, and then no credit and no reset. The first needs its 200 stored. For the second that
confirms a payment whose body was lost. So the edge says unknown to both. A reset with NO_ERROR or CANCEL tells them apart, and the response then
stands. A GOAWAY does not, since it lets open streams go on.

**Cost.** Such a payment waits for an operator. The manual says to read the body first.

**Test.** The three in `unread_payments` hold this in place. `http2::a_body_that_stays_unread_after_its_request_has_ended_holds_up_no_other` checks
the payment's status again, which is now 504.
