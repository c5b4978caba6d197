# F938: a ranged read of a public live body got no head

The outside test of the edge found it. None came in 15 s, with a `head_timeout` of 2 s.

**Cause.** A client with a range or a condition waited for the body's end.

**Fix.** It waits 1 s at most, and is then served as the body comes.

**Test.** `cache_ranges::a_live_body_reaches_a_client_with_a_range_or_a_condition_as_it_comes`.

**Cost.** A miss on a slow body with no length gets all of it, in place of its range.
