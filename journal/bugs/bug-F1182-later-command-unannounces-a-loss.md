# F1182: A later command made an announced loss count on every shard

The outside test of upgrades and operators' commands found it. After `join --replace` and `scope`, the sound shard refused undated keys.

**Cause.** An edge that finds an announced loss changes the store's identity again. Only the charter of the announcement itself excused that.

**Fix.** Each charter lists the announced losses that are still open.

**Test.** `witnesses::an_announced_loss_that_an_edge_finds_again_stays_on_its_shard`.

**Cost.** A field at the charter's end, which 0.4.0 ignores.
