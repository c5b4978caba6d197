# F3018: A sweep never asked a canary

The outside test of payments found it. A doubt stayed while only the canary was up.

**Cause.** Sweeps knew only each route's own pool.

**Fix.** A sweep asks each of the route's pools until one settles the claim, the healthy ones first.

**Test.** `voids::a_sweep_asks_a_canary_if_the_routes_own_pool_does_not_answer`.

**Cost.** A stuck doubt takes one question for each pool.
