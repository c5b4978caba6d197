# F1165: A rollback that no witness saw runs lost payments again (replaced by [copies-fail-closed.md](../copies-fail-closed.md))

It is what [the witness](../kept-witness.md) left of the outside tests' finds. **It is only partly fixed.**

**Cause.** An edge knows of a lost commit only by a witness, and an edge of 0.4.0 leaves none to its heir.

**Fix.** That heir first watches its stores' clocks. Every edge moves them each second, so one that stands for 5 s is not the running edge's, and the heir exits. A copy that it cannot reach at that moment escapes this.

For the rest, none can exist. Take two histories from one backup. In one, a key is paid, and then the store and every witness go back. In the other, the machine is off meanwhile, and the first attempt never arrives. All that an edge can read is the same in both, and so is the retry, unless it carries a later reading, which is judged already.
Yet the first must refuse it, and the second run it. A move to a machine with no witness is the same, with the last backup in one history and an earlier one in the other. To refuse both would stop undated keys after every stop or move.

**Test.** `witnesses::an_heir_with_no_testimony_refuses_a_store_that_no_edge_is_at_work_on`. `a_rollback_that_takes_every_witness_along_runs_nothing_again` is expected to fail.

**Cost.** The take-over from 0.4.0 takes about 1 s longer. A lone edge of 0.4.0 that is not on its ledger must be stopped instead.
