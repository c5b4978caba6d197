# F90: A call was not processed although its POST ran

The bindings tester found it. A POST that was left to OkHttp timed out, and the failover to Larkwire found no edge.

**Cause.** A request that was left to OkHttp was noted only if it returned.

**Fix.** Every request is noted before it leaves. For OkHttp's own that is once it has a connection, so a failure to connect still
allows a failover.

**Cost.** Not measured.

**Test.** `OkHttpRepeatsTest.kt`: "a POST that OkHttp has sent is never reported as not processed".
