# F53: one repeated key had others' payments refused

The payments tester found it. At 5,000 copies a second, half of another user's payments got 503.

**Cause.** A retry kept one of the 8,192 places for all of `running_wait`.

**Fix.** A place is held for one question to the ledger. Retries that ask again share 256 places of their own, and stop when
their client has gone. A connection gets a quarter of the free places at most.

**Cost.** A lock and a map entry for each payment. That was not measured.

**Test.** `payment_faults::retries_that_wait_for_one_key_keep_out_no_other_payment`, and a unit test in `payments::turns`.
