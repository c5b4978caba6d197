# F1621: new handles failed while a moved ledger changed

The outside test of the ledger's fixes found it. Within an hour of a move by dumps, `spread` or `scope --per-user` gave up to 1% of new payments 412, with no fault.

**Cause.** A reading had zeros for each shard that had not yet shown the newest charter, in case that charter told of a restore. Since F1485's fix, a fresh copy refuses zeros.

**Fix.** A reading names such a shard if the newest charter seats the identity that it last showed. F1485's check is then no longer skipped for a shard that lacks the newest charter.

**Tests.** In `shards::layout`: `a_reading_names_a_shard_that_lacks_the_newest_charter_unless_that_tells_of_its_loss` and `a_dump_that_lacks_the_newest_charter_refuses_a_reading_that_says_nothing_of_it`.

**Cost.** Within that hour, a copy also refuses new handles between a change of its identity and the edge's next batch there.

**What is left** is F1645. A reading also has zeros for a shard without slots, which makes every other shard its judge. If that shard is a fresh copy and then gets slots, it refuses those handles. No fix has been tried.
`dumps::a_shard_that_was_moved_before_it_had_slots_runs_handles_from_after_the_move` shows it.
