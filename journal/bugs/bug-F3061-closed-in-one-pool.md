# F3061: a closed path with no pool was closed in one pool only

The outside test of the gateway found it. `/api/metrics` reached the backend or not, depending on the other pool's name.

**Cause.** A route that needed no pool was given the first in the alphabet.

**Fix.** Such a route has no pool, and closes its path in all.

**Cost.** None.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_closed_path_with_no_pool_is_closed_in_all`.
