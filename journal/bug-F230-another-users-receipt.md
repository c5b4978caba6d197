# F230: one user got another's receipt

The edge's fix tester found it. The fix of [F46](bug-F46-reload-changes-the-scope.md) caused it, and no release has it. The
route had `user` and ignored `authorization`. Two users sent the same request under the same key, and the second was never
charged.

**Cause.** A user's key also has a row without the user, which answered anyone with the same headers. The verified user was
no part of that check. The ledger's test `keys_of_other_hosts_and_users_are_separate` had shown it, and was wrongly changed to
give each user a token of their own.

**Fix.** A record holds fingerprints of the claim that named its user, and of the user. It never answers another user of the
same claim. Only a key that says which claim named its user has the second row at all. The ledger's test is as it was in 0.2.0.

After a restart with another claim, or with `user` added or removed, the users cannot be compared. The records from before
then answer by the secret or the headers alone, as F46 needs.

**Cost.** 32 bytes more in each record of a route with `user`.

**Test.** `scopes::two_users_share_no_payment_even_if_nothing_else_tells_them_apart`, and that test of the ledger.
