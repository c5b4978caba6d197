# F1138: A restore brought back a freed error

The outside test of the ledger's fixes found it. A 402 was backed up, freed, and retried with success. After the restore, the handle got the 402 as final.

**Cause.** Restores relied on results never changing, which ended with the fix of F947.

**Fix.** A result that can be corrected is given only where the ledger has lost nothing about its key, by the rule for a missing key. An operator's result is final again, so it can always be given. Making errors final again would have brought back F947.

**Test.** `operator::an_error_whose_correction_may_be_lost_is_no_answer`.

**Cost.** After a loss, or a move of a SQLite file, an earlier handle's true decline ends as unknown until an operator confirms it. An undated key's error is given again after `--accept-loss`.
