# F1193: A command of one release undid what the other had said of a loss

The outside test of the ledger's latest fixes found it. The loss was declared again, and undated keys got 412.

**Cause.** The dates were in the charter, which each release writes anew in its own form.

**Fix.** An acceptance is a row that is kept for good, dated by its own shard's clock. A command that finds an open announcement of 0.4.0 notes that likewise.

**Test.** `witnesses::a_command_of_one_release_keeps_what_the_other_has_said_of_a_loss`.

**Cost.** One read at a start for each witness whose batch is missing.
