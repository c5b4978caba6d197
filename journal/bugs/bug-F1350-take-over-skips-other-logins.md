# F1350: a doubt was taken over though its handle had paid under another login

It was found by reading, beside the fix of F1185, and shown only in the ledger's tests.

**Cause.** An attempt writes its claim and then looks for its handle under other users. An edge that died in between left a doubt, and under `backend_deduplicates` the retry took that over without looking.

**Fix.** A take-over looks too, and leaves the doubt to an operator.

**Test.** `logins::a_doubt_is_not_taken_over_if_its_handle_has_paid_for_another_user`.

**Cost.** That look, for each take-over by a handle on a per-user host.
