# F1194: A redirect to the app's own host kept a read from the fallback host

An outside test of the bindings found it. The follow-up waited for an edge until its timeout.

**Cause.** The fix of [F1149](bug-F1149-cached-redirect-defeated-the-fallback.md) moved only a `Location` from the cache.

**Fix.** Any `Location` at the app's own host is moved to the fallback host. One that asks for the same request again still waits for an edge, since it would go round in a circle.

**Cost.** None.

**Test.** `OkHttpInstallTest.kt`: "the fallback host's redirect to the app's own host is followed at the fallback host, with the token".
