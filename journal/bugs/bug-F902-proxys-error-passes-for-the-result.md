# F902: A proxy's 504 passed for the result of a payment that ran

The outside test of payments showed it, behind an nginx that answers OPTIONS itself, with no edge named.

**Cause.** A proxy's answer was doubted only if the payment had a stamp or the app had named edges.

**Fix.** `Terms::weigh` decides what every answer is worth. An unmarked 502, 503 or 504 from a stranger settles no request with a handle.

**Cost.** A keyed request that a plain server answers with one of those ends as unknown, with the status in its error.

**Test.** `relays::a_gateways_error_settles_no_keyed_request_even_at_a_server_with_no_ledger`.
