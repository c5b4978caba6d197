# F392: A handle that an interceptor had put on went out on a token request

The tester of the client's fixes found it. It was the rest of F355.

**Cause.** Only the app's own request could be the owner of a key that had not been sent yet.

**Fix.** So can the request that reached Larkwire's interceptor with a handle.

**Cost.** Such a payment is refused if a later interceptor changes both its path and its body (F417). The bug remained if the token request was built before Larkwire's interceptor (F416).

**Test.** `OkHttpLookalikesTest.kt`: "a token request does not keep a handle that an interceptor has put on".
