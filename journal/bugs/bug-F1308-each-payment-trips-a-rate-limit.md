# F1308: Every payment tripped a proxy's rate limit

The outside test of proxies found it. Behind nginx's `limit_req` with no burst, one payment every 2 s never ran.

**Cause.** The attempt at [F1203](bug-F1203-new-payment-is-unknown-after-a-restore.md) put a question for a stamp right before nearly every relayed payment.

**Fix.** That attempt is undone, so a payment takes its connection's stamp.

**Test.** `relays::a_later_payment_is_one_request_to_a_proxy`.

**Cost.** F1203 is open again. A connection's first payment still follows a question, as in 0.4.0.
