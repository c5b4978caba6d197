# F317: In a rolling upgrade, an election ignored the live timeline

Superseded by [one shape of shard](../one-shape-of-shard.md).

The second tester of the cluster's fixes found it. An upgraded node reserved timeline 2 and crashed. A node of 0.2.0 then led on timeline 2. A later election compared positions on
timeline 1, promoted a node that lagged, and erased 138 of 1,183 confirmed payments.

**Cause.** The guard took a reserved number for its own trial, which confirms nothing, unless a trusted follower had it. The earlier release knows of no reservation, and no upgraded standby became trusted on that timeline.

**Fix.** A guard that sees a node of the earlier release lead on a reserved number gives the reservation up. Until then, an election counts a reserved timeline that such a node has.

My first version counted it if any node but the winner had it. That is wrong: a standby could acknowledge the former primary's commits, lose its disk, and get the abandoned timeline from the winner.
The same argument showed that the winner itself could return with another disk and acknowledge them. It now streams from no timeline before the one that it reserved.

**Left by that fix.** A mixed cluster kept a fault of 0.2.0's own: if the winner was promoted before it crashed, and nobody heard of that, two histories can have one number.
A first attempt to show it failed, since Patroni's `/history` barred the other nodes. It shows if the winner dies before writing that key, and the former primary had only hung, goes on, and later hands over to a node of 0.2.0.
The trial's switch to a new WAL file puts the abandoned history ahead, so that node wins the next election with none of the later payments. Nobody can follow it, and the shard stops. The other two had not been rewound a minute later.

**Cost.** One more session to each other member every 2 s.

**Test.** In `rejoining`: `an_election_keeps_such_a_timeline_although_no_upgraded_node_has_seen_it` and `an_upgraded_node_catches_up_on_a_reserved_timeline_that_the_last_release_began`.
The winner's return with another disk has no test of its own.

## Two timelines with one number

The keeper of the known bugs showed that last fault. The upgraded node returned with its own timeline 2, which its trial had taken further than the live one. It won the next election with 1 of 23 rows.

**Cause.** Elections compared positions by the timeline's number alone.

**Fix.** A node is not past another whose timeline of that number forks elsewhere. That only takes proofs away, so it cannot elect a node that the old rule would not.
And a node that never left its trial takes a copy when it finds a primary of 0.2.0 on the twin. My first version did that for any proved primary. But a trial's winner
that wakes to a vacant key counts as proved once its reservation is given up, and the live timeline's follower would have copied it.

**Cost.** An election that begins before that copy is in place waits, and logs which nodes have the twin.

**Test.** `rejoining::a_node_gives_up_its_trial_if_the_last_release_has_begun_a_twin_of_that_timeline` and
`elections::a_position_on_one_of_two_timelines_with_one_number_proves_nothing_of_the_other`.

**Still open,** by reasoning, if both fork at the same byte. Their history files are then equal, and only the WAL after the fork differs, which the live primary may have dropped.
Having every node with a trial's mark take a copy was weighed. An honest follower can have that mark too, and would acknowledge commits that its copy lacks.
The case `operator/twins-that-fork-at-one-byte-pass-for-one.py` shows it in the guard's logic alone. No real cluster has been made to fork so.
