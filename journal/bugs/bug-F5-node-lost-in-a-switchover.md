# F5: One node lost around a switchover stopped the shard

The ledger tester found it. A node died while it took its lead back. The other two held everything, and logged `no proof yet` until it returned.

**Cause.** A switchover restarts the former primary, which voided its word.

**Fix.** A primary is now trusted too. Patroni's `before_stop` hook hands that trust on to the next run of PostgreSQL, if the same Patroni starts it within 60 s.
Removing the take-back would have left the same fault in every switchover by hand.

**Cost.** Each stop by Patroni first runs the hook. Not measured.

**Test.** `elections::a_switchover_survives_the_loss_of_its_candidate_once_that_has_the_key` and `..._once_that_is_approved`.
