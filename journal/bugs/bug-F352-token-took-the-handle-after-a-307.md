# F352: A redirected token request took the handle of a payment with no body

The third client tester found it. Both had the app's constant for an empty body. `status` then reported the token as the payment's answer. The fix of F322 caused it.

**Cause.** An empty body counted as a likeness after any redirect, also another request's.

**Fix.** A handle passes by an empty body only within one pass, or at the same path. See [F353](bug-F353-write-with-no-body.md).

**Cost.** None.

**Test.** `OkHttpLookalikesTest.kt`: "a token request that is redirected does not get the handle of a payment with the same empty body".
