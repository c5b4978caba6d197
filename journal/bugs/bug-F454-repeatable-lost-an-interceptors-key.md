# F454: The app's request lost the key that an interceptor gave it

The tester of the OkHttp fixes found it. One interceptor added the order's key, one the tag `REPEATABLE`, and one compressed the body. A second send charged again.

**Cause.** [F397](bug-F397-token-request-keeps-an-interceptors-key.md)'s fix took any `REPEATABLE` request with that key and another body object for a token request, and took the key off.

**Fix.** F397's fix is undone. We first demanded another path too, but a payment whose path interceptors had also changed still lost its key.

**Cost.** F397 is open as it was.

**Test.** The two in `OkHttpLookalikesTest.kt` that begin "the app's request keeps an interceptor's key".
