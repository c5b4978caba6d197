# F1321: A receipt from before the upgrade goes to its handle under another login (open)

The outside check of a record under load found it. Alice paid at an edge of 0.4.0, and the new edge gave her receipt to her handle under Bob's token.

**Cause.** The record has no owner, or one under another claim or issuer. It has only a mask made from the old token, so Alice with a renewed token looks like Bob.

**Built and undone.** 0ce02f16 gave such a receipt only to the first attempt's credentials. The case passed. But every payer whose token had been renewed got 410, or 403 for a stored error,
for all that was stored before the upgrade. Three tests of the promise that stored data opens whole had to be changed for it. That is far more common than this bug, which needs the payer's own handle.
The outside test of that fix also saw a gRPC decline become "it ran" (F1475), and a payer with the same token lose the receipt (F1476).
Doubts keep the refusal, since there it prevents [a second charge](bug-F1320-doubt-forwarded-under-another-login.md).

**Per-user hosts too (F1501).** A later check of a record under load saw it there, for receipts of 0.2.0, which has no note of the user. Nor has 0.1.0. The row's address is a hash of its host, key and user, so an edge could refuse a login that does not give that address.
But the payer's own login does not give it either if the route's claim has changed, or if those releases rounded their numeric ID. The row does not show which it is, so that refusal would take receipts from their payers. It was not built.

**Test.** `logins::a_receipt_that_names_no_user_goes_to_no_other_login`, and the case `handles/receipt_of_0_2_0_goes_to_another_user_of_a_per_user_host.py`. Both are expected to fail.
