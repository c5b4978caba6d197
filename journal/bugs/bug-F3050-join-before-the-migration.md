# F3050: `join` before the migration shut 0.5.0 out

**Found by** the outside test of the operator's tools.

**How it showed.** After a shard was replaced on format 2, an edge of 0.5.0 did not start.

**Cause.** A new store was always made in format 3.

**Fix.** `join` gives a new store the ledger's format. A refusal would have left no way to replace a lost shard, since the migration needs every shard.

**Cost.** None.

**Test.** `a_shard_that_joins_before_the_migration_serves_0_5_0` in `crates/cli/tests/it/migration/mod.rs`.
