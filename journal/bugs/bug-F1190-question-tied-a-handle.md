# F1190: a status query under another login kept an unpaid handle from running

The outside test of the ledger's fixes found it. F1186's fix had caused it, and it was never released.

**Cause.** A query left the note too, though it has no body that could show the row to be its payment.

**Fix.** Only attempts leave it.

**Cost.** A handle that has only asked for another handle's receipt is not tied to that user.

**Test.** `scopes::a_handle_runs_for_one_user_only`, whose new part failed first. It replaces F1186's check that a query ties a handle.
