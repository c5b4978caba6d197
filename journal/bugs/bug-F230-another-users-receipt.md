# F230: one user got another's receipt

The edge's fix tester found it. The fix of [F46](bug-F46-reload-changes-the-scope.md) caused it, and no release has it. The
route had `user` and ignored `authorization`. Two users sent the same request under the same key, and the second was never
charged.

**Cause.** A user's key also has a row without the user, which answered anyone with the same headers. The verified user was
no part of that check. The ledger's test `keys_of_other_hosts_and_users_are_separate` had shown it, and was wrongly changed to
give each user a token of their own.

**Fix.** A record holds fingerprints of the claim that named its user, and of the user. It never answers another user of the
same claim. Only a key that says which claim named its user has the second row at all. The ledger's test is as it was in 0.2.0.

That left a restart with another claim, or with `user` added or removed: the two users had no claim in common to compare, and
the shared headers opened the record. Now the record's claim is looked up in the retry's token, and a user who differs in it
is another. A record of another scope also opens only to the retry secret, or to headers that include the token itself.

A record of an earlier release does not say which claim named its user. If a route ignores `authorization`, and one user's new
claim has the value of another's old one, that record cannot be told from the user's own. So on a route with `user` an old record counts as
one of another scope, and opens only to the secret or the token.

**Cost.** 24 bytes more in each record of a route with `user`, and 4 in every record. On a route that ignores `authorization`,
a retry with no secret gets 403 across such a restart, or across the upgrade.

**Test.** `scope_changes::an_old_record_does_not_go_to_whom_another_claim_gives_its_users_name`,
`scopes::two_users_share_no_payment_even_if_nothing_else_tells_them_apart`, that test of the ledger, and
`scope_changes::headers_that_users_share_open_no_payment_of_another_scope`.

If the old route's `credential_headers` left out the token, the record has no trace of it, so even an identical retry gets 403 (F377).
