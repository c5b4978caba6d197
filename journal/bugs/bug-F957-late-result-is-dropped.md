# F957: The late result of a freed key was dropped

The outside test of double runs found it. An edge saw the backend's 201, the ledger said `absent`, and the retry paid again.

**Cause.** A result was written only over its own claim.

**Fix.** An edge whose claim is gone claims the key afresh and stores the result, also after an outage of the ledger. If the key has another record by then, it logs that the payment may have run twice.

**Test.** `payment_faults::the_result_of_a_key_that_was_freed_meanwhile_is_stored`.

**Cost.** None.
