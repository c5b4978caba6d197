# F318: A node of 0.2.0 inherited a trial's read-only setting

Superseded by [one shape of shard](../one-shape-of-shard.md).

The second tester of the cluster's fixes found it. In a rolling upgrade, a node of 0.2.0 was rewound from a primary on trial. When it later led, it took no payment.

**Cause.** The setting is in `postgresql.auto.conf`, which a rewind or a copy carries along, and only the new guard resets it.

**Fix.** Every upgraded guard clears it on any node of the earlier release, within about 2 s of that node's start.

**Cost.** It shares the session that the fix of F317 added.

**Test.** `rejoining::a_node_of_the_last_release_can_lead_with_data_that_it_got_during_a_trial`.
