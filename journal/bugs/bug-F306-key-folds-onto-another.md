# F306: `reconcile` freed a key that the export had turned into another user's

The payments tester found it. `Order-17` was exported as `order-17`, which another user had paid under, and was charged again.

**Cause.** The second fix to F234 deleted the search for changed keys. Its own rule lets any key pass that the ledger holds.

**Fix.** The search is back, beside that rule. Each catches what the other misses. Looking a record up under its own user would not do, since many exports name none.

**Cost.** As before, a short key can match by chance and stay in doubt.

**Test.** `freeing::a_key_that_may_be_folded_onto_another_payments_is_not_freed`, and the two tests of changed keys in `doubts`, whose changed keys the ledger now holds.
