# F1231: A primary with a full disk kept the lead beside a standby that was low on room

**Cause.** A primary gave way only if both standbys had 40 MB free, since its successor needs a follower. That rule is right for a primary that is only low and still commits. It was also applied to one that could commit nothing.

**Fix.** A primary with under 1 MB free, or one that cannot create a file, gives the key to a standby with room if both standbys can vote. It has nothing to lose. The election's proof is the same.

**Test.** `full_disks::a_primary_that_can_commit_nothing_gives_way_beside_a_low_standby`, which waited in vain for a successor under the former guard.

**Cost.** If the other standby has no room for two WAL files either, the successor stays on trial until a second disk is freed.
