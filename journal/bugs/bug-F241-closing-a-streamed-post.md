# F241: Closing a POST's streamed response did not end it

The client's fix tester found it. The backend was still generating 15 s after `close()`. The fix of F212 caused it, and no
release has it.

**Cause.** Every success of a keyless request with a body was taken as maybe early, and read on for as long as the upload might
take.

**What failed.** The first fix ended event streams at once, and other streams once they lagged behind 16 kbit/s. A silent one
lasted until its next data.

**Fix.** The interceptor no longer reads on for an upload's sake, since [the edge says when one is over](bug-F212-early-answer.md).

**Cost.** A response that has a length, is a 202 or began during its upload may run on at the backend for 30 s after it is closed.
`close()` waits up to 100 ms for the rest of a keyless write's response, so that a retry can be answered.

**Test.** `OkHttpAnswersTest.kt`: "closing a POST's stream of quiet-unsized ends it at the backend", and the same for events and lines.
