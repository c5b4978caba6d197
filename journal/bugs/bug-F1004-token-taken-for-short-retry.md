# F1004: A token request was taken for a short retry

The outside test of the JVM bindings showed it. A GraphQL app behind a gzip interceptor failed whenever its token expired.

**Cause.** Every request of unknown length at the app's URL had to be as long as the last.

**Tried in vain.** A shorter request was let through if the app's body was still whole. That sent an empty retry (F1145), and was undone.

**Fix.** An interceptor's own request has its own count of bytes: [interceptors-turns.md](../interceptors-turns.md).

**Test.** `OkHttpTurnsTest.kt`: "a shorter token request goes to the write's own URL".
