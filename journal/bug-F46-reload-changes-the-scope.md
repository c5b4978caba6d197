# F46: a reload that changed `user` made a handle run again

The leads tester found it. Adding or removing `user`, changing its claim, or adding a narrower route each gave two charges.

**Cause.** Each attempt took the key's scope from the routes of the moment.

**Fix.** A reload is refused if any host and path would get another `user` than it has had since the edge started. The
message names the path.

That alone would leave a restart, and a fleet whose edges differ. So a user's key also claims the address that it has without
a user, unless somebody holds that. There it counts only for the same caller and request, so users still share no keys.

After a restart with another `user`, three retries can still run again: one whose record an earlier release wrote on a route
with `user`, one whose key another user had used first, and one with neither the retry secret nor its first credentials. The
last gets 403 if `user` was removed.

**Cost.** A payment on a route with `user` writes two rows, each with the response. That was not measured. Its key is also
taken on the host's routes that have no `user`.

**Test.** `scopes::a_reload_that_would_move_keys_to_another_scope_is_refused` and
`scopes::an_edge_that_starts_with_another_scope_still_finds_the_payment`.
