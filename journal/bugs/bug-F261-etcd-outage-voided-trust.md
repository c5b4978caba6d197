# F261: A long outage of etcd voided a node's trust

The tester of the cluster's fixes found it. With one standby down, etcd was out for 90 s. The other two nodes then waited for that standby, although neither had crashed.

**Cause.** Trust passes to a server that Patroni restarts within 60 s. The guard measured up to the moment at which it looked, and it looked only once etcd answered.

**Fix.** It measures up to the server's start.

**Cost.** None.

**Test.** `stalls::two_nodes_go_on_after_a_long_outage_of_etcd`.
