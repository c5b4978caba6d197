# F931: a cache that was turned off and on served a body that a write had replaced

The outside test of upgrades found it, with a PUT between two reloads.

**Cause.** Only a write on a cached route removed anything, and entries outlast reloads.

**Fix.** Every write removes its resource.

**Test.** `cache_changes::a_write_counts_while_its_routes_cache_is_off`.

**Cost.** Every write takes the cache's lock for a moment.

**At a take-over.** An heir may turn the cache on too. So a draining edge reports every write, and answers it only when its heir has removed the URL.
The test is `take_over::a_write_at_the_old_edge_clears_a_cache_that_only_the_new_one_has`.
