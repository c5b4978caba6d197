# F1139: `resolve --ran` overwrote a late decline

The outside test of the ledger's fixes found it. A silent edge woke and stored a 402, and the command that was meant for its doubt made that a 200.

**Cause.** Without `--claim`, `resolve` took a stored error as readily as a doubt. So did `--did-not-run`.

**Fix.** A stored error changes only when it is named by its own ID, which differs from its claim's.

**Test.** `freeing::only_resolve_frees_or_replaces_a_stored_error_and_only_the_one_that_was_looked_into`.

**Cost.** A correction needs `show` first.
