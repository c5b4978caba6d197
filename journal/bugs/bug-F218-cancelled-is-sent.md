# F218: A cancelled payment was sent

The second client tester found it. The call was cancelled while its body was being written, and most such calls charged.

**Cause.** Cancellation was first looked at after the request had started.

**Fix.** It is checked, with the call timeout and the thread's interrupt, just before the request leaves.

**Cost.** None.

**Test.** `OkHttpRepeatsTest.kt`: "a payment that is cancelled before it leaves is not sent".
