# F3021: A freed key fell back into doubt

The outside test of payments found it. A handler died between its row and its effect, and an operator freed the key. Each retry then got 409, and was a new doubt.

**Cause.** The backend's row keeps the unique `payment`, and nothing told the operator so.

**Fix.** `resolve --did-not-run` and the runbook say to clear that column. No edge can do that, since the contract has no request for it.

**Test.** Only the outside test's own case.

**Cost.** One more step for the operator.
