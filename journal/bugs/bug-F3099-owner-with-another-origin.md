# F3099: edges served tiles from each other's origins

The outside test of the cache found it, by changing a pool's `host` on one edge of a city.

**Cause.** A pool's name stood for its origin.

**Fix.** The key has the pool's `host` and `server_name`, and [a loan needs a backend in common](../cache-terms.md).

**Tests.** `city::an_owner_whose_pool_leads_elsewhere_lends_nothing` and `nor_does_one_whose_pool_names_another_host`.

**Cost.** Edges whose pools share no backend stop sharing. An edge of 0.6.0 borrows nothing from a newer one.
