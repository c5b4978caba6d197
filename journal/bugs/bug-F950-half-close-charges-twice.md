# F950: A backend that half-closed and then reset got a payment twice

The outside test of leads found it. Over 140 payments in each run were charged again, and POSTs to Node too.

**Cause.** A FIN, no acknowledgement and then a reset counted as proof that nothing was read. But a server can read bytes before its kernel acknowledges them.

**Fix.** That proof is gone, for every write.

**Test.** `http1::tests::a_reset_after_a_half_close_is_no_proof_that_nothing_was_read`.

**Cost.** A write that crosses a backend's close ends as unknown, unless its route has `backend_reads_body_first`.
