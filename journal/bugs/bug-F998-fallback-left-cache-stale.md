# F998: A write at the fallback host left the cache stale

The outside test of the JVM bindings showed it. After a PUT had succeeded there, a GET gave the old body.

**Cause.** The URL was changed before OkHttp's cache.

**Fix.** The cache, the cookie jar and the rules for writes see the app's own URL.

**Cost.** A response's request no longer shows that it went to the fallback host.

**Test.** `OkHttpExitTest.kt`: "the edges and the fallback host share one cache".
