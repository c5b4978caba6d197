# F470: A node with a twin timeline never rejoins once the lead has moved again

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found it. After the fault of [F317](bug-F317-reserved-number-taken-in-an-upgrade.md) and one more switchover, the node restarted every 15 s and never streamed. Nothing was lost. **It is open, and no fix was tried.**

**Cause.** The guard looks for a twin only of the primary's own timeline, and only under a primary of 0.2.0. Patroni sees no need to rewind, since the twin ends before the live timeline of that number does.

**Test.** The case `operator/twin-never-rejoins-after-another-switchover.py`.
