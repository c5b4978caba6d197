# F1003: A token refresh stopped payments

The outside test of the JVM bindings showed it. An app that fetched its token through `chain.proceed` could pay only until that expired.

**Cause.** A payment's call refused every other write.

**Fix.** A `REPEATABLE` write with its own path and body, and no key or handle, may go, unless the payment itself has been seen with that tag.

**Cost.** A single interceptor that tags, moves and rewrites a payment, and drops its key and handle, is believed.

**Test.** `OkHttpEndingsTest.kt`: "a token request that is REPEATABLE goes beside a payment", and the next.
