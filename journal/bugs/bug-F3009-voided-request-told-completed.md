# F3009: A voided request was told of another attempt's payment

The outside test of payments found it. A question about a voided attempt brought its successor's result. The payer got no receipt, and a caller who had not paid was told `completed`.

**Cause.** Any other attempt's result was taken for a lost commit, and answered with no look at the ledger.

**Fix.** A request that has lost its claim is answered from the ledger, as a retry is. It is never forwarded again or said not to have run.

**Test.** `settling::a_voided_request_that_hears_of_its_successor_is_answered_as_a_retry_would_be`.

**Cost.** One read of the ledger after each question that settles nothing.
