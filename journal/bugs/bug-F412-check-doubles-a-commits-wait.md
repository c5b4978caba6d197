# F412: The check against a standby's position doubles a commit's wait

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found it in the fix of [F3](bug-F3-backup-counts-as-standby.md), which has the figures. It needs `wal_level = logical`, and other writers on the server. **It is open.**

**Cause.** The edge waits for the WAL's end as it is after the commit, which is one more lag away, within the same 5 s.

**No fix was tried.** A position that is read inside the batch lies before its commit record.

**Test.** The case `operator/witness-halves-the-lag-that-payments-survive.py`.
