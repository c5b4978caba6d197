# F481: `join --replace` let a shard's backup pass as a moved ledger

The tester of the operator's fixes found this regression from F402's fix. Of two SQLite shards, one had a backup and the other was replaced by an empty store.
Nothing noticed the backup, and 12 of 20 retries ran again. Before that fix, edges answered 503 for its keys.

**Cause.** The empty store counted as a copy, so all stores were copies, which is taken for a ledger that was moved whole and lacks nothing.

**Fix.** Copies that are seated together with a replaced or restored shard note a loss too. That is in `seat`, since `identity --change --shard N` had the same mistake.

**Cost.** If a whole ledger is moved and one shard is replaced before any edge has opened it, keys with no stamp are refused on every shard.

**Test.** `copies::a_copy_beside_a_replaced_or_restored_shard_may_lack_keys_too`.
