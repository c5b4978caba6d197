# What three nodes cannot do

Older entries list these as open. Each has two histories that look alike to the nodes that are left, and need different answers.

**The primary is lost while a standby is down or has restarted, or only two nodes return from a power cut.** Let the standby S and the lost primary A hold a commit that T lacks.
S returns with a disk from before that commit. S and T then look exactly as they would if the commit had never been made. Leading is right in one history, and loses a confirmed
payment in the other with only one old disk. So the shard waits and logs for whom, and `larkwire.force` is the way on. Payments resume within 45 s only of a fault of one node.

**Two disks come back old, every node is restored, or a promotion is forced.** A commit is on two disks. With both copies gone, the nodes look as if it had never been made.
Waiting for all three disks would stop payments whenever one node is down, and still not cover a restore of all. Only an edge that saw the commit can tell, and it then changes the ledger's identity.

**A standby with no slot is away, and commits wait for nobody.** The primary holds no trace of it, so it looks like a lone server, which has to be allowed. Several hosts in the URL, a slot or
`synchronous_standby_names` each make it known.

**Patroni runs without the hooks.** An edge cannot see which node a failover will pick, as with a managed service, and has no say in it.

**Other programs read from a primary that has been replaced.** A primary that is cut off or paused cannot know that it has been. The ledger's reads wait for a standby for that reason.
Waiting out its lease would not help a paused one.
