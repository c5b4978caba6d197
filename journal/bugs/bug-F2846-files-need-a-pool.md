# F2846: settings with only `files` or `respond` needed a pool

It was a known issue: such settings were refused until they defined a pool that nothing used.

**Cause.** Every route had to have a pool.

**Fix.** A route that asks no backend may have none. That came with [F3061](bug-F3061-closed-in-one-pool.md).

**Cost.** None.

**Test.** `crates/edge/tests/it/other_ways.rs`: `routes_that_ask_no_backend_need_no_pool`.
