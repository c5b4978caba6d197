# F526: A duplex read that began before the body was closed had no limit

A second reading found it. That is how a gRPC client usually waits.

**Cause.** The read timeout was chosen once, as the read began.

**Fix.** A read fails once it has waited for the timeout and the request ended that long ago. It wakes only when both could be true.

**Test.** `StreamsTest.kt`: "the read timeout reaches a read that began before the body was closed".
