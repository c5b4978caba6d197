# F316: A rewind left a folder that could never start

The second tester of the cluster's fixes found it. A former primary returned after its successor had dropped the WAL from the fork on. `pg_rewind` succeeded, and the server waited for that WAL for ever.

**Cause.** Neither `pg_rewind` nor the guard checked that the WAL which a rewound folder replays was there.

**Fix.** The guard checks that every file of it is, and otherwise takes a fresh copy.

**Cost.** A node that could have got that WAL from an archive takes a copy too.

**Test.** `rejoining::a_former_primary_takes_a_copy_if_the_wal_that_its_rewind_needs_is_gone`.

At first it often passed without the fix, 9 times of 11 when we counted. It disabled the node's guard before `cluster start`, which puts fresh hooks in place, so the guard could give the disk up before any rewind.
It now does so afterwards, and waits for a rewind that succeeds. Without the fix it failed 4 times of 4.
