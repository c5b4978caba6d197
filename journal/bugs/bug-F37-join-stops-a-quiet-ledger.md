# F37: `join` spread a quiet ledger

The operator tester found it. Running edges answered 503 after `join`, if the ledger happened to hold no key.

**Cause.** A ledger with no key was taken to have no edges.

**Fix.** `join` spreads only a ledger that no edge has opened, which the retention on record shows (F23).
`shards::a_key_that_expired_before_its_slot_moved_is_not_taken_for_new` relied on the old behaviour, and now calls `spread`
itself.

**Cost.** None.

**Test.** `restores::joining_leaves_the_edges_of_a_quiet_ledger_paying`.
