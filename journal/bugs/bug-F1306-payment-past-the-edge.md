# F1306: a payment that a proxy sent past the edge was answered 200, and sent again

The outside test of proxies found it, with nginx that gave one path to a plain server, and with HAProxy's `backup`. [F903's fix](bug-F903-proxys-page-passes-for-a-success.md) had caused it. **It is fixed in part.**

**Cause.** An answer with no edge's mark was taken for the proxy's own, after which a retry is safe. It can also be a backend's, of which no ledger knows.

**Fix.** After any such answer the client asks for the key's status, at the payment's URI. It sends again if the ledger has the key. After a gateway's status
(408, 429, 502 to 504, 520 to 530) it also does once any edge has answered there. So it waits out an outage with questions, which run nothing.

It needs that edge's word once in a call. A question before each attempt would take the one request that a strict rate limit allows ([F1308](bug-F1308-each-payment-trips-a-rate-limit.md)).

**Cost.** One more round trip after such an answer, as for each payment over TCP to an edge of 0.2.0 or earlier. A payment that a proxy refuses once with another status, such as 403 or 500, ends as unknown with no retry.

**Tests.** `relays::a_payment_that_has_succeeded_past_the_edge_is_not_sent_again`, `nor_is_one_that_has_failed_there` and `after_a_gateways_error_a_payment_goes_again_only_once_an_edge_answers_at_its_uri`.

## What is left, and why

A proxy sends the payment past the edge, where it runs and gets a gateway's status or no answer. The proxy then gives the question to an edge, as when that has come back.
The phone sees a 503, and then `absent`. So it does when the edge was only restarting, and nothing ran. Refusing both would end a payment as unknown at each restart of an edge behind a
proxy. It would prevent nothing, since the app then hears `absent` too, and is to resume. `a_payment_that_got_a_gateways_error_past_the_edge_is_not_sent_again` is expected to fail.

That refusal was built: after a gateway's 5xx, the payment went again only if the ledger had its key. In that test it was then not sent again. But in `after_a_gateways_error_a_payment_goes_again_only_once_an_edge_answers_at_its_uri`, a
payment that had run nowhere ended as unknown too. So it cost every payment that meets a restart, and left the app's resume as open to a second run as the client's retry was. It was not kept.
An attempt that gets no answer was not covered. To the phone it is a lost connection, so the same refusal would end a payment as unknown at each of those.

A retry in the form of an OPTIONS request could run only at an edge. But proxies commonly exempt OPTIONS from their checks of callers, so edges must not run one.
