# F3127: A fetch that failed for now was called `completed`

The outside check of clients' records found it. The backend was away for 5 s, and an outbox deleted its entry with no receipt.

**Cause.** A fetch that ran out of time gave the same answer as a row that is gone.

**Fix.** It gives `running`. `completed` needs the backend's word that it no longer has the row, or a response that nothing frames.

**Test.** `settling::a_fetch_that_fails_is_not_final_and_one_that_works_is_decoded_for_its_caller`.

**Cost.** A backend that only looks payments up, and has pruned a row, keeps its retries `running` until the result expires.
