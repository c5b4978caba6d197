# F411: An upgrade from 0.2.0 stalls if a fourth member is delayed

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found it. At the primary's turn the election waited for that member, and payments got 503 for the 75 s that were watched. It is open.

**Cause.** Until a primary of this release has recorded the members, every node that is present counts, also one that is tagged `nosync`.

**The one-line fix is unsafe.** The tester suggested leaving such nodes out. Call the primary A, the standbys B and C, and the tagged node D.

1. B and C are cut off. Patroni sets `ANY 1 (*)`, which D matches, tag or no tag.
2. An edge of 0.2.0 commits. It waits only for a flush, which D gives at once despite its delay. The commit is on A and D.
3. A is lost, and B and C return. They never restarted, so they are trusted.
4. Without D the shard has three members, so those two are a proof, and the commit is erased. With D they are not, and the election waits.

If A returns with an old disk instead, the reports are those of an ordinary upgrade: two trusted standbys and an untrusted former primary. So no rule on those three reports can end the stall safely.
This is by reasoning, and was not run.

**What would work** is a report from D of what it has received. A delayed server does not know that after a restart, so the guard would have to read its WAL files. That is a new rule of
election, and there was no time to test one. The changelog's steps stop that member first.
