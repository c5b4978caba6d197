# F3015: A replaced store said `absent` of a payment that had run

The outside test of recorded faults found it. An edge that still reached the old store answered a status query.

**Cause.** With `settle_path` and `backend_deduplicates`, payments pass a loss, but a query was answered from the ledger alone.

**Fix.** On such a route the query gets 409 `not_on_record`, with the verdict `unknown`.

**Test.** `settling::where_the_backend_decides_whether_a_key_has_run_the_ledger_does_not_say_absent`.

**Cost.** No query there says `absent`. The app resumes the payment to find out.
