# F1522: A request with a cached redirect failed in a tunnel

The outside test of the clients and bindings found it. With neither an edge nor the fallback host in reach, it failed with `ConnectException` while other requests waited.

**Cause.** The cache's redirect counted as an answer from the fallback, after which a request does not return to the edges.

**Fix.** Only a response from the network counts. It costs nothing.

**Test.** `OkHttpInstallTest.kt`: "and so does one whose redirect is in the cache".
