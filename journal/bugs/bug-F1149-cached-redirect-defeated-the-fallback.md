# F1149: A cached redirect kept a read from the fallback host

The outside test of the bindings' fixes found it. The read waited for an edge until its timeout.

**Cause.** The shared cache gave a `Location` at the app's own host, and only requests at the fallback host stay there.

**Fix.** At the fallback host, such a `Location` from the cache is moved there before OkHttp follows it.

**Cost.** An app that follows no redirects sees the moved `Location`.

**Test.** `OkHttpInstallTest.kt`: "a cached redirect leads to the host that is in use, with the token".
