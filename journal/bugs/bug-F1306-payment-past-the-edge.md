# F1306: a payment that a proxy sent past the edge was answered 200, and sent again

The outside test of proxies found it, with nginx that gave one path to a plain server, and with HAProxy's `backup`. [F903's fix](bug-F903-proxys-page-passes-for-a-success.md) had caused it. **It is fixed in part.**

**Cause.** An answer with no edge's mark was taken for the proxy's own, after which a retry is safe. It can also be a backend's, of which no ledger knows.

**Fix.** After such an answer below 400, the client asks for the key's status, and sends again only if the ledger has it. An error is still sent again, since it looks like the proxy's own.

**Cost.** One more round trip after such an answer, as for each payment over TCP to an edge of 0.2.0 or earlier.

**Test.** `relays::a_payment_that_has_succeeded_past_the_edge_is_not_sent_again`, which failed first. `nor_is_one_that_has_failed_there` shows the rest.
