# F913: The client gave up on a rate limit after 5 s

The outside test of the client showed it, with 60 tiles at 5 a second.

**Cause.** Each 429 counted against the limit of four refusals.

**Fix.** Only the deadline bounds the wait.

**Cost.** A limited request asks up to once a second until then.

**Test.** `refusals::a_rate_limit_is_waited_out_at_the_same_edge`.
