# F1004: A token request was taken for a short retry

The outside test of the JVM bindings showed it. A GraphQL app behind a gzip interceptor failed whenever its token expired.

**Cause.** Every request of unknown length at the app's URL had to be as long as the last.

**Tried in vain.** A shorter request was let through if the app's body was still whole. That sent an empty retry (F1145), and was undone. The bug is open.

**Test.** `OkHttpEndingsTest.kt`: "known bug F1004, expected to show".
