# F1127: A doubt in a restored ledger could never run once it was freed

The outside check of clients' records found it: the handle got 412 `wrong_ledger` for good.

**Cause.** The restore had voided its stamp, and the note of freeing held only a time.

**Fix.** The note holds a whole stamp, which stands in for a void one, and which the next loss voids in turn. That alone could charge twice: a doubt is backed up, freed and paid, and after the restore the same command frees it again. So a claim's ID now changes with the ledger's identity, and with each copy of a SQLite file. No earlier command or list names it.

**Test.** `freed::a_doubt_that_is_freed_after_a_restore_runs_once`. `freeing_excuses_no_lost_reading` guards the other side.

**Cost.** One more read before each `wrong_ledger`. IDs that 0.4.0 listed no longer count.
