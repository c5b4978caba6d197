# F454: The app's request lost the key that an interceptor gave it

The tester of the OkHttp fixes found it, and wrote the fix. One interceptor added the order's key, one the tag `REPEATABLE`, and one compressed the body. A second send charged again.

**Cause.** [F397](bug-F397-token-request-keeps-an-interceptors-key.md)'s fix took any `REPEATABLE` request with that key and another body object for a token request, and took the key off.

**Fix.** It must have another path too.

**Cost.** A token request that inherits the key and goes to the payment's own path uses up the key, as it did before F397's fix.

**What cannot be fixed.** If interceptors also change the path, by more than a prefix, the request equals F397's token request and loses the key. Do not tag a payment as `REPEATABLE`.

**Test.** `OkHttpLookalikesTest.kt`: "the app's request keeps an interceptor's key if another tags it as REPEATABLE and a third changes its body".
