# F931: a cache that was turned off and on served a body that a write had replaced

The outside test of upgrades found it, with a PUT between two reloads.

**Cause.** Only a write on a cached route removed anything, and entries outlast reloads.

**Fix.** Every write removes its resource.

**Test.** `cache_changes::a_write_counts_while_its_routes_cache_is_off`.

**Cost.** Every write takes the cache's lock for a moment.
