# F507: a backup of format 1 from before the ledger had shards was refused

It came with the fix of F503, and was never released. It showed on real dumps of 0.3.0.

**Cause.** Such a store has no map, so nothing in it tells it from another ledger's. The refusal advised restoring every shard, and `migrate` refused that too.

**Fix.** The operator states it, with `migrate --first-is-backup`. That holds only for the first store, and only if it has no map. Any other was empty before it joined.

**Not taken.** The charter could keep the first store's former identity. That misses every backup from before a change of identity.

**Test.** `a_backup_from_before_the_ledger_had_shards_is_taken_on_the_operators_word`, beside a shard of each format.
