# F921: a read of a lookalike path passed with a weaker token

The outside test of the edge found it. An ordinary token read `/api/staff.json`, and past its rate limit.

**Cause.** A request had room for one `user`. If both routes had one, a read got no restriction of the second.

**Fix.** It has a list of [gates](../admission.md), and must pass them all.

**Test.** `admission::a_path_that_may_mean_two_routes_needs_the_token_and_the_allowance_of_both`.

**Cost.** None. A write to such a path, which got 400, now passes if both routes admit it.
