# F1203: Behind nginx, a new payment after a restore ends as unknown

The outside record of requests under faults showed four that never ran. This is not fixed.

**Cause.** The connection to the proxy outlives the ledger's identity, and keeps its stamp. A relayed refusal cannot show that no copy ran, so the payment can take no other.

**Tried.** Behind a proxy, a new payment asked for a stamp as `prepare` does, unless it had one under a second old. That passed the test, but made nearly every payment
two requests, which a proxy's rate limit refused ([F1308](bug-F1308-each-payment-trips-a-rate-limit.md)). That took no fault, while this bug takes a restore, so we undid it.

**Test.** `relays::a_new_payment_runs_after_the_ledger_behind_a_proxy_has_changed` is expected to fail.
