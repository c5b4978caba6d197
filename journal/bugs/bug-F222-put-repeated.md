# F222: A PUT was repeated despite `retryOnConnectionFailure(false)`

The second client tester found it. The edge was killed during the PUT, which ran twice.

**Cause.** The client repeated every idempotent method.

**Fix.** The client now repeats a keyless PUT or DELETE only if it is marked. In the bindings the mark is `safeToRunLate`, or the
tag `REPEATABLE`. The interceptor's own exception for these methods is gone.

**Cost.** An unmarked PUT or DELETE loses its failover.

**Test.** `OkHttpRepeatsTest.kt`: "a PUT is repeated only if it is tagged so".
