# F1321: A receipt from before the upgrade goes to its handle under another login (open)

The outside check of a record under load found it. Alice paid at an edge of 0.4.0, and the new edge gave her receipt to her handle under Bob's token.

**Cause.** The record has no owner, or one under another claim or issuer. It has only a mask made from the old token, so Alice with a renewed token looks like Bob.

**Built and undone.** 0ce02f16 gave such a receipt only to the first attempt's credentials. The case passed. But every payer whose token had been renewed got 410, or 403 for a stored error,
for all that was stored before the upgrade. Three tests of the promise that stored data opens whole had to be changed for it. That is far more common than this bug, which needs the payer's own handle.
The outside test of that fix also saw a gRPC decline become "it ran" (F1475), and a payer with the same token lose the receipt (F1476).
Doubts keep the refusal, since there it prevents [a second charge](bug-F1320-doubt-forwarded-under-another-login.md).

**Test.** `logins::a_receipt_that_names_no_user_goes_to_no_other_login`, which is expected to fail.
