# F324: A keyed stream was refused behind a wrapper

The tester of [F89's fix](bug-F89-inherited-handle.md) found it. It always ended as not processed.

**Cause.** The app's key went only with a body that could be compared with the app's.

**Fix.** That rule is undone.

**Test.** `OkHttpLookalikesTest.kt`: "a payment from a stream keeps its key through a wrapper".
