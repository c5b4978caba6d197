# F911: On a ledger of one shard, a payment gave up after 5 s

The outside record of requests under faults showed it.

**Cause.** Only `larkwire-slots` made a payment patient, and one shard has none.

**Fix.** `Failure::unavailable` goes by the reason, `ledger_down`.

**Cost.** With the ledger down for good, a payment fails at its deadline and not in 5 s. It asks about every 3 s.

**Test.** `refusals::a_payment_waits_for_a_ledger_of_one_shard_and_tries_other_edges_meanwhile`.
