# F211: a drain dropped a response that it held for the ledger

The second operator tester found it. The edge left after 11 s of an outage of 15 s.

**Cause.** A drain tried the ledger once, for 5 s.

**Fix.** If the ledger has ever been too slow for a payment's outcome, a drain tries for 60 s.

**Cost.** A stop during an outage can take that much longer.

**Test.** `payment_faults::a_drain_sits_out_a_failover_of_the_ledger_for_a_response_that_it_holds`.
