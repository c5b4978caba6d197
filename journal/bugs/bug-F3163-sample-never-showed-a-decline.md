# F3163: The manual's Kotlin payment showed "pending" for ever for a decline

The outside test of the bindings showed it, on a route with 402 in `refused_statuses`.

**Cause.** A stored handle's refusal is a failure, since it speaks only for one try, and the failure of `send` has no status.

**Fix.** The sample uses `start`, and reads `refusalStatus()`. The guide's sample reads the exception's `status`.

**Cost.** Four more lines.

**Test.** `SampleTest.kt`: "the sample shows a declined payment as refused".
