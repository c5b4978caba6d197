# F1170: A primary that was low on disk gave way, though no node could follow its successor

The second outside test of the cluster found it. With 15 MB free on the primary and one standby, a shard that was paying stopped.

**Cause.** The primary asked for one node with room. A trial and every commit need two.

**Fix.** It gives way only while both others have room, and as soon as they do.

**Test.** `full_disks::a_low_primary_keeps_the_lead_until_its_successor_would_have_a_follower`.

**Cost.** With two low disks, payments stop when the primary's is used up, even if the standby's would have lasted a little longer.
