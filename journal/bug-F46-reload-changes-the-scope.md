# F46: a reload that changed `user` made a handle run again

The leads tester found it. Adding or removing `user`, changing its claim, or adding a narrower route each gave two charges.

**Cause.** Each attempt took the key's scope from the routes of the moment.

**Fix.** A reload is refused if any host and path would get another `user` than it has had since the edge started. The
message names the path.

That alone would leave a restart, and a fleet whose edges differ. So a user's key also claims the address that it has without
a user, unless somebody holds that.

At first that row counted only for a caller who could open it. Three retries still ran again: one with neither the retry secret
nor its first token, one whose key another user had used first, and one whose record an earlier release wrote. Two changes
close them.

- **A row of another scope bars the key unless it shows that it is another payment.** Each row has fingerprints of its
  endpoint, its claim and its user, which need no proof to read. It is another payment if the retry's token gives that claim
  another value, or else if the endpoint differs. Without the endpoint, a guest's payment at another route could have taken a
  key from all users.
- **The key is also looked for under each claim of the retry's token.** A user's address depends on the claim's value, not on
  its name, so this finds records of every release. The token need not verify, since the look opens nothing.

Keeping each host's past settings in the ledger was rejected: earlier releases left none, and every payment would depend on
one shard.

**What is left.** Both ways miss if the retry's token no longer has the former claim among its first 32, and the row without a
user is missing too, because an earlier release ran the payment or another user's row has come and gone. Nothing in such a
retry then leads to its record. Under a former claim, a key of 0.1.0 is found only bare or spelt as the retry spells it,
and a note of 0.2.0 only on a route that names a redirect.

**Cost.** A payment on a route with `user` writes two rows, each with the response. Its key is also taken on the host's routes
that have no `user`. A key that the client did not just draw takes a read for each claim of its token. None of that was
measured. A record of an earlier release has no fingerprints, so until it expires it refuses its key to any user with a claim
of the same value, and one with no user refuses it to all. Whoever has a copy of the ledger and guesses a key can test guesses
at its endpoint.

**Test.** `scopes::a_reload_that_would_move_keys_to_another_scope_is_refused`,
`scopes::an_edge_that_starts_with_another_scope_still_finds_the_payment`, and `scope_changes`, which has records of 0.2.0.
