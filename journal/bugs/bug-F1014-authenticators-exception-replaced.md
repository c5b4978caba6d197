# F1014: An authenticator's exception was replaced

The outside test of the JVM bindings showed it. A POST ended as unknown, so the app never asked for a login.

**Cause.** Every exception from the follow-ups was taken for OkHttp's own.

**Fix.** One that follows a 401 is judged as an interceptor's is.

**Cost.** A plain `ProtocolException` is still replaced.

**Test.** `OkHttpEndingsTest.kt`: "an authenticator's exception ends a write".
