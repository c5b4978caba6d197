# F471: A twin timeline on a node of 0.2.0 stops every later election

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found it. A node of 0.2.0 was promoted unheard and killed, and an upgraded one later began a timeline of the same number. The first returned, streamed and looked healthy.
At the next loss of the primary, with the upgrade finished, the election waited for good. **It is open, and no fix was tried.**

**Cause.** The last fix of [F317](bug-F317-reserved-number-taken-in-an-upgrade.md) takes such a node's word for nothing. But the node takes a copy only if it has a trial's mark and the primary is of 0.2.0, and neither holds here.
Without that fix a primary was elected in 6 s, with every row. It stays, since a stop is better than F317's loss.

**Test.** The case `operator/twin-on-a-node-of-0.2.0-stops-elections.py`.
