# F358: A `REPEATABLE` token request barred the payment if an interceptor gave it a key

The third client tester found it. The error asked for the tag that the request already had.

**Cause.** The tag counted only on a request with no key.

**Fix.** It counts unless the request has a handle. A key that it has borrowed from the app's own request is still taken off.

**Cost.** None.

**Test.** `OkHttpLookalikesTest.kt`: "a token request that is REPEATABLE may have a key of its own".
