# F1145: The retry of a spent body was sent empty

The second outside test of the bindings showed it. A PUT stored nothing, and got 200.

**Cause.** The fix of F1004 excused a shorter try if the app's body was whole, but the spent source was an interceptor's.

**Fix.** That fix is undone: a shorter try of unknown length fails.

**Cost.** F1004 was open again, until [interceptors-turns.md](../interceptors-turns.md).

**Test.** `OkHttpEndingsTest.kt`: "a retry is not sent empty".
