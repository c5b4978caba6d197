# F984: The guard promoted a node that was behind what etcd knew

The outside test of double runs found it. With one standby down, the other two nodes returned from snapshots, and 20 of 20 confirmed payments ran again.

**Cause.** An election compared the nodes only with each other.

**Fix.** Twice a second, a serving primary notes in etcd how far a member has replayed. A candidate short of that watermark waits for `larkwire.force`.

**Tests.** `old_disks::nodes_that_are_all_behind_what_etcd_knows_elect_nobody_until_an_operator_forces_it`. The explorer has a scenario in which any number of disks return old, and loses a commit without the rule.

**Cost.** Two more writes a second to etcd for each shard. Two disks that both lose only what came after the last note still go unnoticed by the guard.
