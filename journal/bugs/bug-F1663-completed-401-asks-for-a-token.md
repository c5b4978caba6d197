# F1663: A payment whose result was a long 401 asked for tokens for ever

The outside test of the clients' fixes found it, as a regression from F1587. Each resumption had OkHttp's authenticator draw 21 tokens, and no error said `completed`.

**Cause.** Since F1587 the verdict `completed` has the result's error status, and the bindings gave every 401 the cause `Unauthorized`.

**Fix.** A `completed` has the cause `Rejected`, whatever its status. Only `Unauthorized` goes to an authenticator.

**Cost.** None.

**Test.** `OkHttpRepeatsTest.kt`: "a payment whose result was a long 401 asks for no token".
