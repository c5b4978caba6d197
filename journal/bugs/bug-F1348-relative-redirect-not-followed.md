# F1348: A listed redirect for a final slash was not followed in three spellings

The outside test of the operator's tools found it. With `location: pay/`, `//host/pay/`, or a bare `"` in the query, the 307 was stored and the key could never pay.

**Cause.** `other_slash` parsed `location` as a request's target, and not as a reference.

**Fix.** `target::resolve` escapes it and resolves it against the request's path. The result is only compared: the edge still sends the client's own spelling. It costs nothing.

**Test.** `redirects::it_is_followed_in_the_clients_spelling_if_the_backend_has_another`.

**Without the fix.** With `location` parsed as a target again, the test failed: no second request reached the backend. It has all three spellings, and passes with the fix.
