# F1160: `prepare` failed at a server that answers OPTIONS with 400

A later outside test of phones showed it, with `--handle` at nginx.

**Cause.** `prepare` took that answer for a fault of a proxy, even with no edge named.

**Fix.** With no edge named and no ledger seen, a 400 gives a handle with no stamp. A 500 still gives none, since it may pass. The next payment asks again.

**Cost.** If that was a passing fault of a proxy, the payment goes once and cannot be resumed.

**Test.** `other_servers::a_payment_is_prepared_at_a_server_that_takes_options_for_an_error`.
