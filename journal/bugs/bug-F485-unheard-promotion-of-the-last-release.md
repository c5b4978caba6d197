# F485: A node of 0.2.0 that was promoted unheard won a later election

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found this mirror of F317. In a rolling upgrade, the primary hung, and a node of 0.2.0 was promoted and killed before anyone heard of it.
The primary went on. At its next restart the upgraded guard handed the key to that node, which had 1 of 22 rows, and 20 confirmed payments ran again.

**Cause.** A timeline above the reserved one counted as established, even if both other nodes had gone on past its fork.

**Fix.** The tester's: such a node proves nothing if two reports have more of the recorded timeline. That only takes proofs away. The log says not to force it.
Electing one of the others was not tried, since a follower of that timeline may have come back with an old disk.

**Cost.** The shard stops until that node's data folder is emptied.

**Test.** `elections::a_timeline_of_an_earlier_release_wins_nothing_if_two_nodes_went_on_without_it`.

**Still open,** by reasoning, if that node gets the key before it is upgraded, since 0.2.0's hook then decides.
In two tries at that, an upgraded node got the key, and the shard waited.

The last tester showed another way: if the primary returns with an empty disk, only one report is past the fork, and 20 of 20 confirmed payments ran again. To stop at one report would stop ordinary failovers.
The case is `operator/unheard-promotion-wins-if-the-primary-loses-its-disk.py`. The fix also caused [F475](bug-F475-two-crashes-stop-a-shard.md).
