# F1465: An heir exited when its elder of 0.4.0 died

The outside test of take-overs found it. The elder was killed just after its offer, the heir exited 10 s later, and nobody served.

**Cause.** The fix of [F1340](bug-F1340-late-copy-is-taken-over.md) has the heir wait for the elder to move the ledger's clock. Nothing listened to the elder meanwhile.

**Fix.** The heir listens while it waits, and starts over once the elder has gone.

**Cost.** It then starts as after a restart, so no running edge can show that its ledger is a copy.

**Test.** The command's `take_over::ledgers::an_heir_goes_on_if_its_elder_of_0_4_0_dies_after_its_offer`.
