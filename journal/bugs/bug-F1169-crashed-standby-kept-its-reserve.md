# F1169: A standby that its full disk had crashed kept its reserve

The second outside test of the cluster found it. The standby could not start, so the election after the primary's power cut waited for it without end.

**Cause.** The reserve was spent when the leader key was seen to change, and only chores that need a running server looked at the key. A candidate whose disk filled after that change kept its reserve too.

**Fix.** `room.py` asks etcd itself, and a candidate spends its reserve in any case.

**Tests.** `full_disks::a_standby_that_its_full_disk_has_crashed_votes_in_the_next_election` and `full_disks::a_candidate_whose_disk_fills_spends_its_reserve_and_hands_its_wal_to_a_node_with_room`.

**Cost.** A full node reads etcd once more each second.
