# F901: Behind nginx over HTTP/3, a write that ran was sent again

The outside test of double runs showed it. nginx was reloaded while a write outlasted `worker_shutdown_timeout`. A POST ran twice, and so did a payment.

**Cause.** nginx resets every open request with `H3_REQUEST_REJECTED`, and the client believed that of any peer. It also took nginx's settings to mean
"no ledger", so the payment had no stamp.

**Fix.** Only a peer that has named itself as Larkwire is believed, about either. Any other is asked for a stamp.

**Cost.** A write with no key that another server truly rejects ends as unknown. A connection's first payment there takes a round trip more.

**Test.** The first two tests of `interop/test_outcomes.py`.
