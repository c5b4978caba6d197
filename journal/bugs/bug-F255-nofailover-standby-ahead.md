# F255: A standby that may not lead stopped an election

The tester of the cluster's fixes found it. A standby tagged `nofailover` had a little more WAL than the other when the primary died. No payment was taken in 60 s.

**Cause.** The candidate had to hold as much as that standby, and the only way there was to hand it the key.

**Fix.** The candidate reads the missing WAL from that standby's files, and replays it.

**Cost.** A second or two in that failover. Not measured.

**Test.** `stalls::a_standby_that_may_not_lead_hands_its_wal_to_the_one_that_may`.
