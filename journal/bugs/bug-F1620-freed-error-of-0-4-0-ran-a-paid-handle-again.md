# F1620: freeing an error of 0.4.0 ran a paid handle again

The outside test of the ledger's fixes found it. A handle paid for one user, and an edge of 0.4.0 stored a 403 for it under another. Once that was freed and the first result had expired, it ran again.

**Cause.** F1479's fix took every stored error for proof that its edge had looked under other users. Edges of 0.4.0 do not look.

**Fix.** A stored error is freed by the same rule as a dead edge's doubt, in `Operator::alone_since`.

**Weighed.** A result does not say which release stored it. The ledger's note of 0.4.0's last use could tell, but it is lost with a shard whose slots have moved on.

**Test.** `ties::a_freed_error_of_0_4_0_does_not_revive_a_handle_that_paid_for_another_user`, which fails without the fix.

**Cost.** F1560 now holds for any stored error on a per-user host too.
