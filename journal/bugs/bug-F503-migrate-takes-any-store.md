# F503: `migrate` fenced another ledger's store, and took it for a shard

A second reading of format 2 found it before any release, with a case on the real programs that failed before the fix.

**Cause.** Beside a migrated shard, any store of format 1 passed for a backup. A mistyped URL stopped that other ledger, and shut the real shard out.

**Fix.** The charter keeps the name that the ledger had in format 1, or a lone store's identity. A store is fenced only if it has that name and that place.
A backup from before its store joined, or from before a lone store's identity changed, is now refused too.

**Test.** `migration::beside_migrated_shards_only_a_backup_of_that_very_shard_is_fenced`.
