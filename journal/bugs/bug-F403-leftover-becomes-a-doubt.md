# F403: A killed retry's row becomes a doubt a retention later

The tester of the operator's fixes found that F375's fix lasts one retention. The key's own row then expires and the leftover does not, so 10 of 12 confirmed
payments were listed as in doubt again. `spread` or `reconcile` before then clears them.

We first weighed two fixes and built neither. Hiding any such row that has no row at the key's own address would also hide a real doubt whose own row was lost
with its shard. Having `list` settle leftovers helps only if someone runs it in time. Edges would have to settle them before the own row expires.

**Cause.** All of those treat the row, which should not have been written. A retry claimed every address of its key in the commit that found one of them settled.

**Fix.** A key that would be claimed in quotes too is read first. A retry of a settled payment then writes nothing.

**Cost.** One more commit for a key in quotes, until a `spread` has shut out 0.1.0. Not measured.

**Test.** `counts::a_retry_in_quotes_writes_no_claim_that_a_kill_could_leave_behind`.

**Left.** An attempt that races with the first, and is killed, can still leave such a row. So can a retry after a route's `user` has changed.
Reading first on every route with `user` was tried. It adds a commit to each third party's payment there, and the test of a race for the shared address no longer met that race, so it was taken out.
The case `operator/killed-race-lists-a-doubt-twice.py` shows such a race: 30 of 100 doubts were listed twice. No confirmed payment was listed after its retention,
most likely because its proof now stays for 30 days more (F31).
