# F1230: A disk that was too small for a failover counted as having room

A new test of a full candidate found it. With 15 MB free, the candidate spent its reserve of 2 MB, passed for having room, led, and crashed in its promotion.

**Cause.** The spent reserve counted as free space. And room meant one WAL file, whereas a successor and its follower each write two.

**Fix.** Room is 40 MB beside the reserve, spent or not.

**Tests.** `full_disks::a_candidate_whose_disk_fills_spends_its_reserve_and_hands_its_wal_to_a_node_with_room` and `full_disks::a_low_primary_keeps_the_lead_until_its_successor_would_have_a_follower`.

**Cost.** A primary gives way 24 MB sooner.
