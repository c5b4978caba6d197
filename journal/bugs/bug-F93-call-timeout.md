# F93: A payment that met `callTimeout` had no handle

The bindings tester found it. The payment ran, and the failure was a bare cancellation.

**Cause.** A drawn key lived only in the task that the cancellation dropped.

**Fix.** The client writes each attempt's handle to the extension `SentHandle` before the attempt leaves. `Call.paymentHandle()`
reads it once the task has stopped, in all three languages. In OkHttp a cancelled payment ends as `OutcomeUnknown`.

Preparing every payment was rejected: it costs a round trip with shards, and misses keys that a route requires.

**Cost.** Not measured.

**Test.** `OkHttpRepeatsTest.kt`: "a payment that is cancelled has its handle", also interrupted and timed out.
`test_lifetimes.py`: `test_a_cancelled_payment_can_be_resumed`.
