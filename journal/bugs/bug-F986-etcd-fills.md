# F986: Nothing compacted etcd

The outside test that followed up leads found it. With a small quota, etcd filled, and a failover then left no primary. By extrapolation the default lasts six days.

**Cause.** etcd keeps every revision by default, and the manual named no setting.

**Fix.** The manual and the test cluster set `--auto-compaction-retention`. No call shows whether an etcd has that flag, so the guard also compacts one that has passed a quarter of its quota.
If etcd is full already, the guard logs the commands that free it.

**Test.** `failover::a_shard_fails_over_after_more_has_been_written_than_etcd_can_hold`.

**Cost.** Each guard asks etcd for its size every 2 s. Other users of an etcd that is so full lose their history too.
