# F1103: A dump that began during the migration left it half done

A later outside test of operators' tools found it. One shard then took no payment at any edge.

**Cause.** Shards were fenced one by one, long after the trial of their locks.

**Fix.** Every shard's locks are held before the first fence. If one cannot be had, claims go on again and nothing is changed.

**Test.** `migration::a_dump_that_begins_during_the_migration_leaves_every_shard_as_it_was`.

**Cost.** None.
