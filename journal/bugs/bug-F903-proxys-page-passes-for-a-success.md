# F903: A proxy's maintenance page passed for a payment's success

The outside test of leads showed it, with nginx's `error_page 502 504 = /sorry.html`.

**Cause.** Only statuses from 300 up were doubted, and a 200 to the question for a stamp meant "no ledger".

**Fix.** A stranger's unmarked answer settles no payment that was meant for an edge, and does not show that a named edge has no ledger.

**Cost.** With named edges, no payment passes a proxy that answers OPTIONS itself. Over TCP, an edge before 0.4.0 is asked twice for each payment, and replays it.

**Test.** `relays::a_proxys_own_error_is_not_taken_for_a_payments_result`.
