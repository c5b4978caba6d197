# F1136: A backup from before the migration took no payment

The outside test of the ledger's fixes found it. No release has it.

**Cause.** A second migration draws another name, and no witness of another ledger ever lapsed.

**Fix.** It lapses if a loss was announced at its location after its last batch.

**Cost.** None seen.

**Test.** `witnesses::another_ledger_takes_a_lost_ones_place_once_the_loss_is_announced`.
