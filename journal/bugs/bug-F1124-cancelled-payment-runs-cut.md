# F1124: Behind HAProxy 2.6, a cancelled payment ran with part of its body

The outside record of requests under faults showed it: a backend got `cents=12` for `cents=1250`.

**Cause.** HAProxy passes a cancellation on as the body's end and then a reset. The body had no length by which the edge could tell.

**Fix.** Behind a proxy, the client reads such a payment to its end and [sends its length](../end-marks.md).

**Cost.** The payment leaves later and is held in memory. Past 16 MiB it needs a `content-length`, or a higher `ReplayLimit`.

**Test.** `relays::a_proxy_gets_no_payment_without_its_length`.

**Left.** Uploads that are no payments.
