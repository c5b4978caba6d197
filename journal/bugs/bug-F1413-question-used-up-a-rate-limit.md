# F1413: a payment gave up at a proxy's second 429

- **Found by** the outside test of proxies.
- **How it showed.** Behind nginx's `limit_req` with no burst and status 429, a payment ended as unknown and never ran.
- **Cause.** The question for its status took the allowance, and the client backed off only after a 5xx.
- **Fix.** A payment that a ledger guards backs off after each of a gateway's statuses, by the list that permits its repeat.
- **Test.** `relays::a_payment_waits_out_a_proxys_rate_limit`.
- **Cost.** A proxy that keeps answering 408 or 429 gets as many attempts as one that answers 503. So does a server to which it sends the payment past the edge (F1306).
