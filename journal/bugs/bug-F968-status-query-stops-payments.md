# F968: One status query made an edge report that payments were stopped

The outside test of payments found it, on a per-user host's route for other traffic.

**Cause.** Only payments were checked against the ledger's terms first, so a question's error counted as the ledger's.

**Fix.** Questions are admitted as payments are.

**Test.** `scopes::a_route_for_other_traffic_takes_no_payment_and_a_key_sent_there_raises_no_alarm`.

**Cost.** None.
