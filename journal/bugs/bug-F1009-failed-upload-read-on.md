# F1009: A failed upload went on reading its source

The outside test of the JVM bindings showed it. A recording went on for 31 s after its edge was killed.

**Cause.** It was copied to its end for a retry that might never come.

**Fix.** It is read on for 1 s. A source that is stopped then bars a retry.

**Cost.** A slow source is no longer sent again after an early 401.

**Test.** `OkHttpLimitsTest.kt`: "a live source hears that its upload has failed".
