# F50: a stall of the ledger lost a large response

The payments tester found it. After 5 s the phone got 409, and its retry 410.

**Cause.** The response was dropped when the ledger was late, though no retry could get it.

**Fix.** A response that the ledger would not keep is delivered once the wait for the ledger is over. That covers one to a
caller with no credentials too. Waiting longer was dropped, since the app's own deadline may pass first.

**Cost.** That answer rests on the claim alone. If the edge dies before the ledger is back, the key is in doubt though its
client has the response.

**Test.** `payment_streams::a_stalled_ledger_does_not_cost_a_response_that_no_retry_can_get`.
