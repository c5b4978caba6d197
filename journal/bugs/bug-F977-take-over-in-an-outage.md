# F977: In an outage, a take-over accepted another ledger

The outside test of upgrades found it. A reload that named another database went through while the server was down, and a retry then paid again.

**Cause.** An identity that was not known counted as the same.

**Fix.** An heir must reach each shard that it has at another location than the old edge, and find the [witness](../kept-witness.md) there. At the same location it takes over, and checks when the store is back.

**Cost.** A location cannot be changed by a take-over while the new one is down. Nor can an edge of 0.4.0 be taken over while all shards are.

**Test.** `take_over::ledgers::in_an_outage_an_heir_takes_over_only_at_the_same_location`, and `witnesses::*::an_heir_refuses_another_ledger`.
