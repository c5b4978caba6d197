# F1011: The read timeout ran while the app wrote

The outside test of the JVM bindings showed it. An upload whose source paused for longer failed as unknown.

**Cause.** It was the whole request's deadline.

**Fix.** It starts at the body's end, as for a duplex body, and again whenever the upload advances.

**Cost.** None known.

**Test.** `OkHttpLimitsTest.kt`: "the read timeout does not run while the app writes", and the next.
