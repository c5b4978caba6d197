# F1003: A token refresh stopped payments

The outside test of the JVM bindings showed it. An app that fetched its token through `chain.proceed` could pay only until that expired.

**Cause.** A payment's call refused every other write.

**Tried in vain.** A `REPEATABLE` write with its own path and body was let through. That charged twice (F1144), and was undone.

**Fix.** An interceptor that has passed the payment on unchanged may then send its own tagged request: [interceptors-turns.md](../interceptors-turns.md).

**Test.** `OkHttpTurnsTest.kt`: "a payment's interceptor fetches a token after a 401".
