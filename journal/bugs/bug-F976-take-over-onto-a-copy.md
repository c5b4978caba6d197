# F976: A take-over accepted an old copy of the ledger

The outside test of double payments found it. Keys from after the backup paid again at the new edge.

**Cause.** The heir compared only identities, which a copy shares.

**Fix.** The old edge commits once more and offers that batch as a [witness](../kept-witness.md). The heir exits unless its store has it, and declares nothing there.

**Cost.** An offer waits for one commit, or 5 s. An edge of 0.4.0 offers no witness, so in that one take-over a copy still passes.

**Test.** `take_over::ledgers::an_heir_on_a_copy_exits_and_leaves_no_alarm_behind`, and `witnesses::*::an_heir_refuses_a_store_that_is_behind_and_declares_nothing`.
