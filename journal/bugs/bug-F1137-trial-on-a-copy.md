# F1137: A trial on a copy made the next edge declare a loss on the sound ledger

The outside test of the ledger's fixes found it. No release has it.

**Cause.** A missing witness of the same identity counted as a rollback, wherever it was taken.

**Fix.** One of another location only stops this machine, until it is discarded or a loss is announced.

**Cost.** After a restore to a new location, drawn keys also wait for `identity --change`.

**Test.** `witnesses::a_trial_on_a_copy_leaves_the_sound_ledger_unmarked`.
