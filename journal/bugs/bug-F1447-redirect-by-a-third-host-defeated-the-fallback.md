# F1447: A redirect by way of a third host defeated the fallback

An outside test of the bindings' fixes found it. The fallback host redirected to a sign-on host, and that to the app's own. The read then waited for an edge, and ended as not processed.

**Cause.** Only a `Location` from the fallback host itself was moved there.

**Fix.** While a pass is at the fallback, any host's redirect to the app's own host is moved, unless the call has a key.
A third host's is moved once in a pass. A fallback host that always redirects by way of it would otherwise go round in a circle, and fail a call that an edge may yet answer.

**Cost.** Such a circle is gone round once more before the request waits for an edge. A sign-on that returns twice from one host in one call still waits for an edge.

**Test.** `OkHttpInstallTest.kt`: "and so is one by way of a third host", and "a request that a third host sends back twice waits for an edge".

**Without the fix.** With the earlier `Transport.java`, the first test failed on OkHttp 3, 4 and 5, and the second on the two that run it.
