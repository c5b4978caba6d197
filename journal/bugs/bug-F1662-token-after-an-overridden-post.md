# F1662: The GET after an overridden POST got no new token

The outside test of the clients' fixes found it, as a regression from F1520. After a 401, 408 or 503 to that GET, a write that had succeeded ended as unknown.

**Cause.** The GET inherits the POST's headers, so it counted as a write. Only OkHttp's first follow-up was exempt.

**Fix.** Once a call's POST has been redirected, only a GET's URL can make it a write. That is state of the call, so it also holds for an interceptor's retry.

**Cost.** OkHttp may repeat that GET with its inherited override, as it did before F1520. Swift still gives it no password.

**Test.** `OkHttpRepeatsTest.kt`: "nor is its retry with a new token".
