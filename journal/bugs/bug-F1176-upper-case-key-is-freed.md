# F1176: The manual's query freed an upper-case UUID that ran

The outside test of upgrades and operators' commands found it. The backend had stored the key in lower case, and the retry was charged again.

**Cause.** The query turned a miss into `ran` false, and `reconcile` guessed which forms of key a query cannot miss.

**Fix.** [Only the backend's dated record of a failure frees a key](../freeing-by-record.md).

**Test.** `freeing::a_search_that_found_nothing_frees_no_key_of_any_form` and `freeing::only_a_failure_that_was_recorded_since_the_claim_frees_it`.

**Cost.** A payment of which the backend has no record needs one, or `resolve`.
