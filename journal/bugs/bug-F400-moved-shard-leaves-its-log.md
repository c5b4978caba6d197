# F400: The steps for moving a shard left its `-wal` behind

The tester of the operator's fixes found it in F290's fix. After a move by the manual's new steps, 10 of 20 retries ran again.

**Cause.** The manual said "copy the file". A killed edge leaves its latest keys in `-wal`, and 0.2.0 mostly does so on a clean exit too.

**Fix.** At first the step only named the `-wal` too. Now the manual prints a copy through SQLite, for one shard and for all. Nothing can notice a file that was copied without its log all the same.

**Test.** `manual::sqlite_shards_are_moved_with_the_keys_in_their_logs` runs the printed command. It fails with `cp` in its place.

The next tester showed that the steps' `--accept-loss` also accepts another shard's real loss: 12 of 20 payments ran twice. The steps now say when to leave it out.
