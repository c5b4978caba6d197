# F3036: a restore from before a `spread` lost keys older than the backup

**Found by** the outside test of the operator's tools.

**How it showed.** A new shard was restored from before it got its slots. Half of the earlier keys ran again, although the first shard still held them.

**Cause.** The restored store was given the newest charter, which said that the moves had ended.

**Fix.** Before any command writes a charter, it compares each store's own with the newest. A slot that has arrived since is set to moving again, so edges look at its former shard, and `spread` copies its rows once more.

**Cost.** The recovery ends with a `spread`. A slot that arrived after the backup, and was leaving again at the loss, is not covered: a slot has only one former shard.

**Test.** `a_backup_from_before_a_spread_loses_no_earlier_key` in `crates/ledger/tests/it/restores.rs`.
