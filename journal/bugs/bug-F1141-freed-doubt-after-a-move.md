# F1141: A doubt in a moved SQLite file could never run once it was freed (replaced by [freeing-by-attempt.md](../freeing-by-attempt.md))

The outside test of double runs found it.

**Cause.** A moved file is a copy, which voids earlier stamps.

**Fix.** That of [F1127](bug-F1127-freed-doubt-after-a-restore.md).

**Test.** `freed::a_doubt_that_is_freed_after_a_move_runs_once`.

**Cost.** After a move, `resolve --did-not-run` needs `--claim`, and `reconcile` a host.
