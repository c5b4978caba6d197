# F3382: A stall of the ledger lost a long receipt

The outside test of settling's fixes found it. The ledger stalled for 7 s. A receipt of 70 KB broke off at its last byte, and every retry got `completed`.

**Cause.** The fix of F1272 withheld every response that the ledger lacked, even one of which it keeps only the status.

**Fix.** A response that the ledger would not keep waits 2 s, and is then given out, as in 0.6.0.

**Test.** `payment_streams::a_stalled_ledger_does_not_cost_a_response_that_no_retry_can_get`, as it was in 0.6.0.

**Cost.** If the edge dies in that stall, the payer has the receipt and the ledger has a doubt.
