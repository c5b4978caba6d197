# F1272: A receipt left before it was durable

The project's audit found it. The ledger stalled for 2 s, the rider got a 201, and the edge was killed. The payment was then in doubt, with no receipt.

**Cause.** The edge answered after 2 s whether or not the result was stored.

**Fix.** A response's end waits for the ledger, unless a settling backend has marked it. After `running_wait` the caller gets `running`, and the edge goes on trying.

**Test.** `payment_faults::a_response_that_a_stalled_ledger_lacks_is_withheld_and_replayed_later`.

**Cost.** With no `settle_path`, a rider who has paid waits out a failover of the ledger. A response that the ledger would not keep [is exempt](bug-F3382-stall-lost-a-long-receipt.md).
