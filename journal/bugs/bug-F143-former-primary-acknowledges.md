# F143: A former primary acknowledged WAL that it lacked

The disks tester found it. A crashed primary returned and streamed before its rewind. Its successor then confirmed 90 to 230 payments with no standby, and lost them.

**Cause.** A standby reports the end of its own WAL as flushed, and the primary remembers the highest position that it was told.

**Fix.** A new primary switches to the next WAL file while it is still read-only. PostgreSQL serves a diverged node only if that node's WAL ends in the file of the fork, so
every commit lies past any false position. Keeping the crashed primary from streaming would have missed a standby that is ahead of the winner, which Patroni redirects with no restart.

**Cost.** Up to 16 MB of WAL for each promotion.

**Test.** `elections::a_former_primary_that_streams_before_its_rewind_releases_no_commit`.
