# F1102: A doubt that was taken over before the migration could neither pay nor be freed

A later outside test of operators' tools found it.

**Cause.** `resolve` left it to a retry, and no retry takes over a row of format 1.

**Fix.** It is freed with `--dead-edge`, which there states that the earlier release's edges have all ended.

**Test.** `readings::an_old_doubt_that_was_taken_over_is_freed_once_its_edges_are_dead`.

**Cost.** None.
