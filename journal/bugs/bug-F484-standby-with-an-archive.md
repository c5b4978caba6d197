# F484: A standby that was replaying a WAL archive was discarded

The tester of the cluster's fixes found this regression from F313's fix. Patroni made a replica from a backup, with a `restore_command`. The guard discarded it
7 times in 75 s, and it never joined. No commit was lost.

**Cause.** The guard of a standby that takes no connections gave up the disk at its first sight of WAL that ended before the primary's oldest.

**Fix.** If PostgreSQL has a `restore_command`, the disk is given up only once no WAL file has arrived for 10 minutes. The tester proposed 10 s for every standby. That was not taken,
since the sync of a large restored folder takes longer, and without an archive there is nothing to wait for.

**Cost.** A standby whose archive lacks the WAL too takes its copy 10 minutes later.

**Test.** `rejoining::such_a_standby_keeps_its_disk_while_a_slow_archive_has_that_wal`.

**Left.** Once the standby takes connections, a slow archive still costs it its disk ([F476](bug-F476-standby-on-a-slow-archive.md)).
