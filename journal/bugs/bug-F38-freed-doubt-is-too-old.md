# F38: A doubt that was freed after the retention could never be resumed

The operator tester and the payments tester found it. `resolve --did-not-run` succeeded, and the handle then got 412
`too_old` for ever.

**Cause.** Freeing deleted the row, and the key's absence was judged by the handle's old stamp.

**Fix.** Before freeing, the operator's command notes the time at which the key still had its claim. Any record of a run is
dated later, so that time is as good as a stamp. An attempt that would be `too_old` is judged again by it. The note is an
ordinary settled row at another address, so it expires and moves as keys do.

Waiving `too_old` while a note exists was rejected: a run's record could expire a moment before the note. A key can be freed
four times within a retention before its time stops being renewed. Edges of 0.2.0 still answer `too_old`.

**Cost.** One row for each freed key, and one more round trip to the ledger for an attempt that is too old.

**Test.** `proofs::a_doubt_that_is_freed_after_the_retention_runs_once`.
