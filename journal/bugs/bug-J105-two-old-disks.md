# J105: two old disks can elect a primary that lacks the last commits (open)

The reading of 0.4.0's records found it. The guard's explorer shows it.

**Cause.** A commit is confirmed once two disks hold it. etcd learns of it up to half a second later, as the watermark.

**Why it stays.** Take a run in which the last commit never happened, and one in which it did and both of its disks were put back. Every disk and etcd hold the same bytes in both.
A guard that waits in the second run waits after every power cut. Only a third record of each commit tells them apart. The edge's witness is one, and it stops undated keys.
Writing the watermark before each answer would be another. That was not built: it puts etcd in every payment's path, and a restore of the same two machines takes etcd's majority back too.

**Test.** `no_primary_lacks_a_commit_however_many_disks_come_back_old`, which is expected to fail.
