# F1000: A handle was lost before Larkwire's interceptor

The outside test of the JVM bindings showed it. One interceptor put it on, the next built the request afresh, and each resume charged.

**Cause.** Larkwire cannot see what passes between earlier interceptors.

**Fix.** Behind another interceptor, only the very request that was given to `newCall` may write.

**Cost.** One that only adds a header must also move after Larkwire's.

**Test.** `OkHttpEndingsTest.kt`: "so is a write that may have lost its handle before it".
