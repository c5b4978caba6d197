# F1661: A keyed GET did not follow a redirect that a 304 had confirmed

The outside test of the clients' fixes found it, as a regression from F1520. From its second fetch on, the call ended as unknown.

**Cause.** `Transport` looked for redirects below the cache, where it saw only the 304.

**Fix.** It looks above the cache, at what OkHttp's follow-ups are given.

**Cost.** None.

**Test.** `OkHttpRepeatsTest.kt`: "a GET with a key follows a cached redirect that a 304 has confirmed".
