# F1015: The connect timeout was ignored

The outside test of the JVM bindings showed it. With one of 2 s, a call still waited after 15 s.

**Cause.** The wait for an edge had the read timeout.

**Fix.** It has the connect timeout, unless that is 0 or OkHttp's default.

**Cost.** An app that has set one no longer waits through a longer tunnel for its first connection.

**Test.** `OkHttpLimitsTest.kt`: "an app's own connect timeout ends the wait for an edge".
