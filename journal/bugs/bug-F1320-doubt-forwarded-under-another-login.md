# F1320: A doubt was forwarded again under another user's login

The outside check of a record under load found it. On a shared host with `user` and `backend_deduplicates`, Alice's handle was resumed under Bob's token. A backend that deduplicates for each account charged both.

**Cause.** Only a replay compared the record's owner. Whoever opened a claim could take it over.

**Fix.** `rules::judge_login` judges claims and results alike, and only the payer may take a doubt over. Another user gets 403 `taken`, and an [unproven](bug-F1321-earlier-receipt-goes-to-another-login.md) one `in_doubt`.

**Test.** `logins::on_a_shared_host_only_its_payer_takes_a_doubt_over`.

**Cost.** A doubt whose record does not show its user waits for an operator once the payer's token has been renewed.

**Without the fix.** With `judge_login` taken out of the judging of a claim, the test failed on SQLite: the other user was granted the claim.
