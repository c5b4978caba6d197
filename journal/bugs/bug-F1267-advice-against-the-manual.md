# F1267: `reconcile` advised exporting one record for each key

The outside test of the ledger found it. The manual asks for every row, and leaving one out can free a key that ran.

**Cause.** The message was older than that rule.

**Fix.** It says to look the key up and use `resolve`.

**Test.** `freeing::records_that_contradict_each_other_settle_nothing`.

**Cost.** None.
