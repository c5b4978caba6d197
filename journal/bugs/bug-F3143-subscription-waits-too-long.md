# F3143: a subscription waited far longer for its next stream than stated

The outside test of the client library found it. A backend that polls waited up to 5 s, and a stream that broke waited for
`retry`.

**Cause.** A stream that its backend ended counted as a failed try, and `retry` also held after a break.

**Fix.** The pauses are those of the manual.

**Cost.** A backend that ends each stream at once and sets no `retry` is asked four times a second.

**Test.** `a_backend_that_ends_each_stream_is_asked_again_in_a_quarter_of_a_second`, and
`a_backends_retry_delays_a_reopening_but_not_after_a_break_or_a_move`.
