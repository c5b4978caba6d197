# F236: edges that were upgraded during a vacuum kept no proofs

The ledger's fix tester found it. An app's own key was charged twice after its retention, long after the vacuum had ended. The fix
to F31 had left this.

**Cause.** The trigger that keeps proofs cannot be added during a vacuum of `settled` without stopping payments. That was left to a
later connection, and an edge makes none.

**Fix.** An edge that finds the trigger missing logs a warning, and connects every 4 s until it is there. That alone would lose proofs
if the vacuum outlasted the retention, so the horizon also stands still while the trigger is missing, whichever release moves the clock.

**Cost.** No key expires during that one vacuum. Each tick of the clock and each new connection look in `pg_trigger`, which was not measured.

**Test.** `proofs::an_upgrade_during_a_vacuum_loses_no_proof`, which holds a vacuum's lock.
