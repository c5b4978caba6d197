# F1262: A note of freeing excused a stamp from after the backup

The outside test of the ledger found it. A key was freed, backed up and paid, and ran again after an unannounced restore.

**Cause.** The note of [F1127](bug-F1127-freed-doubt-after-a-restore.md) stood in for any void stamp. Its check of the reading compared an identity that SQLite had already zeroed.

**Fix.** It stands in only for an earlier stamp: one whose reading the store has, or, with no reading, one that is dated before the note. In the note's own second, the handle must have made the freed row.

**Test.** `freed::freeing_excuses_no_stamp_from_after_the_backup` and `in_its_own_second_a_freeing_excuses_only_the_handle_that_made_the_row`.

**Cost.** With no reading, a stamp from a shard whose clock is ahead may count as later, and its freed handle gets 412. That is F1562.
