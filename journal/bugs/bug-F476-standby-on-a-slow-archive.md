# F476: A standby on a slow WAL archive is discarded again and again

Superseded by [one shape of shard](../one-shape-of-shard.md).

The last tester of the ledger's fixes found this rest of [F484](bug-F484-standby-with-an-archive.md). With 2 s for each file, a standby was restored from its backup five times in 90 s, and never joined. **It is open, and no fix was tried.**

**Cause.** F484's fix holds only until the standby takes connections. After that, `catch_up` gives up a disk that is behind the primary's oldest WAL once its replay has stood still for 1 s.

**Test.** The case `operator/replica-on-a-slow-archive-is-discarded-for-ever.py`.
