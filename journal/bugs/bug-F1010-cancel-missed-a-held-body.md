# F1010: A cancellation missed a body in its first 32 KiB

The outside test of the JVM bindings showed it. A call that was stopped after 1 s ended after 8 s, with its source.

**Cause.** Nothing looked at the call while its body was held.

**Fix.** Every write and flush does, also for a payment. A payment's source that has stopped is never read again, since a retry could pay with its rest.

**Cost.** None known.

**Test.** `OkHttpLimitsTest.kt`: "stops a body within its first bytes", and "a payment whose source has failed is not read on by a retry".
