# F3019: An overtaken edge denied a stored result

The outside test of payments found it. A paused edge woke after a retry or an operator had settled its claim. It answered `unknown`, and logged that the payment may have run twice.

**Cause.** Any other record at the key was taken for a second run.

**Fix.** The request is answered as a retry is. A result that has the claim's own lock raises no alarm, since that key was never free.

**Test.** `settling::a_request_whose_claim_an_operator_has_settled_gets_that_result`.

**Cost.** None.
