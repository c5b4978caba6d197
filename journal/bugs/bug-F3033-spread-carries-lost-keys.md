# F3033: a `spread` carried lost keys past the new identity

**Found by** the outside test of the design review's leads.

**How it showed.** A shard was rolled back, spread, and then announced with `--shard`. Half of its lost keys ran again on the other shard.

**Cause.** Slots that may have left counted only for stamps, and only on later shards. After a spread that was cut short, slots also move to earlier ones.

**Fix.** For one retention after a spread, a loss on any shard but the last counts on every shard, for stamps and for undated keys.

**Cost.** In that window, one shard's restore stops third parties' new keys on all of them.

**Test.** `a_loss_that_was_spread_before_anyone_knew_counts_on_every_shard` in `crates/ledger/tests/it/restores.rs`.
