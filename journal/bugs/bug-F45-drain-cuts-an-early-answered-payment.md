# F45: a drain cut a payment that had been answered early

The record tester found it. The backend got 8,192 of 200,000 bytes, after the client had its 200.

**Cause.** The rest of the upload was a task that nobody waited for.

**Fix.** A response's body ends only once the upload has ([F157](bug-F157-late-upload-of-a-payment-is-cut.md)). The payment's
task reads that body to its end, and a drain waits for the task.

**Cost.** The client gets an early answer only once the backend has read the request.

**Test.** `payment_streams::a_drain_waits_for_a_payment_that_was_answered_before_it_was_read`. On 0.2.0 the backend got
65,535 bytes.
