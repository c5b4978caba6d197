# F1144: A payment passed for a token request

The second outside test of the bindings showed it. One interceptor moved, zipped and tagged a payment. It left with no key, and a retry charged again.

**Cause.** The fix of F1003 took a `REPEATABLE` write with another path and body for a token request. Nothing can tell the two apart.

**Fix.** That fix is undone: a payment's call sends no other write.

**Cost.** F1003 was open again, until [interceptors-turns.md](../interceptors-turns.md).

**Test.** `OkHttpEndingsTest.kt`: "a payment that is tagged, moved and sealed never leaves".
