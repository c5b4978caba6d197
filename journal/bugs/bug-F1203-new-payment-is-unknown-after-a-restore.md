# F1203: Behind nginx, a new payment after a restore ended as unknown

The outside record of requests under faults showed four that never ran.

**Cause.** The connection to the proxy outlived the ledger's identity, and kept its stamp. A relayed refusal cannot show that no copy ran, so the payment could take no other.

**Fix.** Behind a proxy, a new payment asks for a stamp as `prepare` does. If that question fails, it waits.

**Test.** `relays::a_new_payment_runs_after_the_ledger_behind_a_proxy_has_changed`.

**Cost.** A round trip before a relayed payment, unless the ledger has one shard and its stamp is under a second old. A payment that meets the change itself still ends as unknown.
