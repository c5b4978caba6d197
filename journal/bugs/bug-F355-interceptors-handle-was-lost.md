# F355: A handle that an interceptor had put on was lost to a later one

The third client tester found it. Three sends of one handle made three charges.

**Cause.** The fixes of F278 and F319 knew only the handle on the app's own request.

**Fix.** They also know the one on the request that reaches Larkwire's interceptor.

**Cost.** In such a call too, a token request before the payment needs the tag `REPEATABLE`. A tag that comes and goes without passing
Larkwire's interceptor is never seen.

**Test.** `OkHttpLookalikesTest.kt`: "a handle that an interceptor puts on outlasts a later one that builds the request afresh".
