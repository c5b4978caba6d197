# F60: An HTTP/2 backend's 204 with a length left a payment in doubt

The reports tester found it. A 204 or 304 with a `content-length`, and then an empty DATA frame, gave 502 `unknown`.

**Cause.** h2 takes an end that falls short of the length for an error, and the relay passed that on.

**Fix.** The head of such a response is all of it, however its stream ends. An upload that the same reset cuts still fails: only
NO_ERROR and CANCEL decline the rest of one.

**Cost.** None known.

**Test.** `late_readers::a_payments_204_or_304_from_an_http2_backend_is_whole_whatever_its_length` and
`a_reset_for_a_fault_does_not_decline_the_rest_of_an_upload`.
