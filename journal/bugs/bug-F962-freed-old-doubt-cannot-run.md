# F962: A freed doubt from before the migration could not run

The outside test of operators' tools found it. The handle got 412 `too_old` after `resolve --did-not-run`.

**Cause.** The time of freeing was noted beside the old address, which has the user in it. Edges look beside today's.

**Fix.** It is noted beside today's address.

**Test.** `readings::a_freed_doubt_of_a_former_user_runs_however_old_it_is`.

**Cost.** None. On a per-user host, an old doubt that had no user has no address today, so its handle is still too old after the retention.
