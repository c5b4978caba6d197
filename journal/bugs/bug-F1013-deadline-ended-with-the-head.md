# F1013: A call's deadline ended with the head

The outside test of the JVM bindings showed it. Under a deadline of 2 s, a body was read for 10 s.

**Cause.** Only the timeout was looked at.

**Fix.** The deadline is too.

**Cost.** None known.

**Test.** `OkHttpLimitsTest.kt`: "a deadline on the call's timeout ends a body".
