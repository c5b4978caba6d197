# F1188: An earlier attempt's failure freed a later attempt that ran

The outside test of the ledger's latest fixes found it. The retry was charged again.

**Cause.** Only the backend's clock, held against the edge's, said which attempt a failure was of. An export with no row of the later attempt, and a clock that is ahead, defeat that.

**Tried.** Exporting every row, and dating claims to the nanosecond, narrowed it. Both stay.

**Fix.** An edge that releases a key after its request may have left notes that beside the key, as an operator's freeing does. `reconcile` frees no key with such a note.

That left the clocks to decide where an earlier attempt has no note: an edge of 0.4.0 released it, it is older than the retention, or a restore lost it. So `reconcile` now refuses unless the ledger would have every note.
A claim records the stamp of a drawn key, which bounds the age of its attempts. Any other key needs a ledger with no gaps, which 0.4.0 has not used.
An operator who knows that the export has a row for every attempt can state that, and then no clock matters. A note still outranks that statement.

**Weighed.** To keep the notes for good would let any refused request grow the ledger for ever. A margin for the clocks is still a guess.

**Test.** `freeing::no_record_frees_a_key_that_was_forwarded_before` fails if the edge writes no note, and `only_a_failure_that_was_recorded_since_the_claim_frees_it` if claims are dated in whole seconds. Both were seen to, after the fix had landed.
`freeing::no_failure_settles_a_key_whose_note_has_expired` and `freed::notes_are_whole_only_since_the_last_expiry_loss_or_earlier_release` fail without the refusal.

**Cost.** A small row, for the retention, for each key that a backend has refused. Its later doubt needs `resolve` to be freed. An unsettled claim is 15 bytes longer.
Once a ledger has expired a key, a failure of an app's own key needs `resolve` or `--has-every-attempt`.
