# F916: Each 429 made the client change edges

The outside test of phones showed it: 130 POSTs ran where one edge allowed 24.

**Cause.** Every refusal opened a detour.

**Fix.** A rate limit is waited out on the same connection.

**Cost.** None is known.

**Test.** `refusals::a_rate_limit_is_waited_out_at_the_same_edge`.
