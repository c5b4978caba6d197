# F2201: nobody could end a doubt that had been taken over

[The simulation](../simulation.md) found it, with `backend_deduplicates`. A retry took a doubt over and did not run either. Then the app had gone, or its token had changed.

**Cause.** Only a retry could end such a doubt. `resolve --did-not-run` was refused, since an earlier edge might still send the payment.

**Fix.** It is taken with `--dead-edge`, which there speaks for every edge that has held the claim. Doubts from before the migration already had that rule, so two rules became one. `reconcile` does not take a list of dead edges for that statement.

**Dropped.** Freeing it whenever its last edge had given it up. An earlier edge that was only paused could then send it after the app had heard `absent`.

**Cost.** The ledger names only the last edge, so the operator must restart each edge that was running then.

**Test.** `operator::a_claim_that_changed_since_it_was_listed_is_left_alone`, and the simulation's check that every doubt settles.
