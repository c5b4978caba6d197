# F1055: Nothing served if the new edge crashed while the old one finished a payment

The outside test of take-overs found it. Connections were refused for 38 s, and systemd restarted nothing.

**Cause.** The old edge gave up its ports with its last connection, and lived on for its payments.

**Fix.** It keeps the ports and its watch on the heir until its payments are stored. Its workers close overdue connections themselves, which no longer needs a drain, since that cannot be undone.

**Cost.** The new edge's packets take their extra hop for longer.

**Test.** The command's `take_over::open_work::an_old_edge_with_only_a_payment_left_replaces_an_heir_that_dies`.

**Limit.** The ports go before the last steps: closing the ledger, and waiting up to `drain_timeout` for backends that answered before they had read a body. That is F1575, which `twice/heir_dies_during_its_elders_last_steps.py` shows.
