# F260: A fourth node that was still copying stopped a failover

Superseded by [one shape of shard](../one-shape-of-shard.md).

The tester of the cluster's fixes found it. The primary was lost while a new member took its first copy. Nobody was promoted in 60 s.

**Cause.** Every node with a key in etcd counted as one that might hold a commit, so the proof wanted three trusted nodes.

**Fix.** A newcomer counts once its server runs. It enters itself in the record before it can stream, and is trusted from then on, since it has acknowledged nothing earlier.

**Cost.** None seen.

**Test.** `stalls::a_fourth_node_counts_only_once_it_has_its_copy`.
