# F3340: `reconcile` stored a retry's error for a charged payment

**Found by** the outside test of the operator's tools.

**How it showed.** Under `backend_deduplicates`, the first attempt charged, and its retry got 409. `reconcile` stored the 409 for good.

**Cause.** A record of the claim's attempt was believed, although the claim had been taken over.

**Fix.** For such a claim, only a 2xx or 402 is a result, as at an edge.

**Cost.** Other errors need `resolve`.

**Test.** `the_error_of_a_retry_that_took_a_claim_over_is_no_result` in `crates/cli/tests/it/freeing.rs`.
