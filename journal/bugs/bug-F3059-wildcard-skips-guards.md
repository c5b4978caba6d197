# F3059: a wildcard skipped the guards of hosts that it does not cover

The outside test of the gateway found it. `any.shop.test/admin` needed no password, although `shop.test/admin` did in the same
pool.

**Cause.** Only the hosts that the wildcard itself matches counted as other hosts.

**Fix.** Every other host counts. A wider route counts too, unless the wildcard's route was carved out of it by both host and
path. The property tests then showed two more ways: another host's rewriting route, or its route for a path in another case, hid
that host's guarded route. Both are closed.

**Cost.** A wildcard that shares a pool with a guarded host must now pass those guards. A pool of its own exempts it.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_wildcard_passes_the_guards_of_every_other_host_in_its_pool`, and the property
in `routes/properties.rs`.
