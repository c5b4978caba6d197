# F963: No command freed a stored 401, 429 or 503 (replaced by [freeing-by-attempt.md](../freeing-by-attempt.md))

The outside test of double runs found it. An order's number was lost for good.

**Cause.** `resolve` took only claims.

**Fix.** It also frees or replaces one result from 400 up, which `show` names by an ID. `reconcile` does not, since an error may follow a charge. A new operation of a batch would have needed new functions in every PostgreSQL ledger, so the command has one statement of its own, which compares the record and the charter's version.

**Test.** `freeing::only_resolve_frees_or_replaces_a_stored_error_and_only_the_one_that_was_looked_into`.

**Cost.** None. It is refused while the key's slot moves, and for a result from before the migration.
