# F1012: A suspended app lost a body that had arrived

The outside test of the JVM bindings showed it. It woke to a timeout in 22 of 23 calls.

**Cause.** Java timed its waits by the clock.

**Fix.** It adds up the library's waits that brought nothing, and each has the client's grace after a suspension.

**Cost.** Each wait that blocks sets a timer in the runtime. That was not measured.

**Test.** `OkHttpLimitsTest.kt`: "an app that is suspended for longer than its read timeout reads what has arrived".
