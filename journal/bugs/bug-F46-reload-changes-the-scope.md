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

Both ways miss if the retry's token no longer has the former claim among its first 32, and the row without a user is missing too,
because an earlier release ran the payment or another user's row has come and gone. So **the store also lists the rows with the
key's text**, which share the first half of their address, in the claim's own batch. A new row has a fingerprint of its host too, and
is judged as above. An old one bars the key if the handle's secret opens it.

**What is left.** No fix is possible for an old row and a retry with no secret: it is the same as another user's first use of an
equal key, and refusing those would stop every app that numbers its keys, for a whole retention. And the list stops at eight rows,
since a key such as `1` may have one for each user, and each must be read. A note of 0.2.0 is found only under a claim that the retry's token has, or by the secret.

**Cost.** A payment on a route with `user` writes two rows, each with the response. Its key is also taken on the host's routes
that have no `user`. A key that the client did not just draw takes a read for each claim of its token. It also takes the list, and a
round trip for each four rows that others have under its text. The gatherer's protocol changed, so edges and gatherers of different
releases do without each other. None of that was measured. A record of an earlier release has no fingerprints, so until it expires it refuses its key to any user with a claim
of the same value, and one with no user refuses it to all. Whoever has a copy of the ledger and guesses a key can test guesses
at its endpoint.

**Test.** `scopes::a_reload_that_would_move_keys_to_another_scope_is_refused`,
`scopes::an_edge_that_starts_with_another_scope_still_finds_the_payment`, and `scope_changes`, which has records of 0.2.0. For the
list, the ledger's `keys::a_payment_is_found_under_a_name_that_its_retry_no_longer_knows`, on both stores.

The tester of the payments' fixes then showed two more ways: a key that 0.1.0 ran in quotes, and a note of 0.2.0 under a former claim.
Both are now looked for in every scope, if an earlier release had used the ledger in the 30 days before the edge started. That takes
two or three more reads for each claim of the token. The tests in `scope_changes` end in `under_a_former_user`.
