# F3005 and F3022: the outbox deleted entries for a starting backend's 404, or a stale token's 401

Two outside tests found them. In one, 19 of 20 trips were deleted and never ran. This is the side of the outbox.

**Cause.** Every refusal was lasting unless a list said otherwise, and any stored response was a result.

**Fix.** Only the statuses that find fault with the request end an entry. After a stored 401 or `UNAUTHENTICATED` the entry stays,
with its handle.

**Cost.** An entry that gets a lasting 404 holds up the others until the app removes it.

**Test.** `a_refusal_that_may_be_about_a_token_or_a_route_ends_no_entry`, and
`a_result_has_its_grpc_status_and_one_for_a_stale_token_is_none`.
