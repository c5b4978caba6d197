# F1004: A token request was taken for a short retry

The outside test of the JVM bindings showed it. A GraphQL app behind a gzip interceptor failed whenever its token expired.

**Cause.** Every request of unknown length at the app's URL had to be as long as the last.

**Fix.** In a call with a `REPEATABLE` request a shorter one may go, if the app's body proves to be whole still.

**Cost.** That body is written once more. If it is one-shot or states no length, the token still needs its own URL or call.

**Test.** `OkHttpEndingsTest.kt`: "a shorter token request goes to the write's own URL".
