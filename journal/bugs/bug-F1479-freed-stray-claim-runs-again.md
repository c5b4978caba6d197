# F1479: freeing a stray claim runs a paid handle again (open)

The outside test of F1423's fix found it, with a slow ledger and a killed edge.

**Cause.** A claim under a second login is written before the look for the first, and a crash leaves it in doubt. `is_freed_by` takes its freeing for proof that the handle is this user's.
The freeing's stamp then outlives the first login's result.

**To try.** Have `resolve` refuse to free a claim whose handle has a note under another user. Nothing has been built.

**Test.** known-bugs/cases/twice/freed_stray_claim_runs_a_paid_handle_again.py.
