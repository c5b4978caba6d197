# F3383: A handler's own 404 was called `unavailable`

The outside test of settling's fixes found it. A call for a trip that did not exist was sent five times, and ended as unknown.

**Cause.** The fix of F3005 took every voided 404 for that of a backend which is starting.

**Fix.** The edge asks the very backend that gave the 404, once and at once. If that gives a void, the 404 is `invalid`.

**Test.** `settling::after_a_void_the_request_is_refused_and_a_retry_is_a_new_attempt`, and `a_404_is_not_final_if_its_backend_gives_the_same_to_a_question`.

**Cost.** One more question for each 404. Behind a load balancer, a starting backend's 404 can be `invalid`, as in 0.6.0. An outbox keeps an entry after any 404 that is no stored result, so it loses nothing then. For that reason a true 404 still holds an outbox up.
