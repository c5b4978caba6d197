# F1710: A candidate whose disk was still filling could not vote

CI showed it once, in `failover::a_candidate_with_a_full_disk_passes_the_key_on_and_votes`. The primary was dead, the full node passed the key on, and nobody led for a minute.

**Cause.** A full candidate freed its whole reserve at once. The logs suggest that what was filling the disk took that too. When the key had passed, Patroni could not write the settings that turn the node to the new candidate, and did not try again. So that one never had its proof.

**Fix.** A candidate frees three quarters of its reserve, and the rest just before it passes the key on.

**Test.** `failover::so_does_one_whose_full_disk_loses_the_room_that_its_guard_has_freed` fills the disk a second time, and failed without the fix. A test in `full_disks` had demanded that a candidate free everything at once. It now demands both steps.

**Cost.** A full candidate that leads has 512 KiB less room. A writer that takes every freed byte within Patroni's next second can still stop the vote, which was not tried. No outside tester has tried this fix.
