# F3099: edges served tiles from each other's origins

The outside test of the cache found it, by changing a pool's `host` on one edge of a city.

**Cause.** A pool's name stood for its origin.

**Fix.** The key has the pool's `host` and `server_name`, and [a loan needs a backend in common](../cache-terms.md).

**Test.** `city::an_owner_whose_pool_leads_elsewhere_lends_nothing`.

**Cost.** Edges whose pools share no backend's URL and no `backends_file` stop sharing. An edge of 0.6.0 borrows nothing from a newer one.
