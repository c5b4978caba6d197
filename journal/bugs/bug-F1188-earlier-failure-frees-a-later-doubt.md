# F1188: An earlier attempt's failure freed a later attempt that ran

The outside test of the ledger's latest fixes found it. The retry was charged again. **It is only partly fixed.**

**Cause.** Only the backend's clock, held against the edge's, said which attempt a failure was of. An export with no row of the later attempt, and a clock that is ahead, defeat that.

**Tried.** Exporting every row, and dating claims to the nanosecond, narrowed it. Both stay.

**Fix.** An edge that releases a key after its request may have left notes that beside the key, as an operator's freeing does. `reconcile` frees no key with such a note.

**Left.** An earlier attempt has no note if an edge of 0.4.0 released it, if it is older than the retention, or if a restore lost it. For those the clocks still decide. That is why a `failed_at` in whole seconds is not rounded up (F1266): it would free by an earlier attempt of the same second.

**Test.** `freeing::no_record_frees_a_key_that_was_forwarded_before` and `only_a_failure_that_was_recorded_since_the_claim_frees_it`.

**Cost.** A small row, for the retention, for each key that a backend has refused. Its later doubt needs `resolve` to be freed.
