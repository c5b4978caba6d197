# F3005: A starting backend's 404 was called `invalid`

The outside test that followed other areas' leads found it. One of two backends answered 404 for 3 s, the other voided each attempt, and an outbox deleted 19 of 20 entries.

**Cause.** Any voided 4xx but 409 got the verdict `invalid`.

**Fix.** A voided 404 is passed on with the verdict `unavailable`.

**Test.** `settling::after_a_void_the_request_is_refused_and_a_retry_is_a_new_attempt`.

**Cost.** Larkwire's client retries a true 404 that is neither marked nor listed in `refused_statuses`. [F3383](bug-F3383-true-404-was-unavailable.md) mended that.
