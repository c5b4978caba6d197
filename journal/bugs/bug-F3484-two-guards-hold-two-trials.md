# F3484: two guards ran at once after a promotion, and a low standby could not follow

Two tests of full disks found it, in one run of CI.

**How it showed.** Both waited in vain for "established timeline". In both the new primary had switched its WAL file twice, and Patroni had then ended a guard that a reload had started. A standby with room for two files could not take a third, so one shard took no commit. The other was established, and its log never said so.

**Cause.** This is read from those logs. Patroni reloads about 0.2 s after a promotion. On a busy machine a guard takes over 2 s to start, so the reload's guard can look for a pulse before the promotion's has one. Both then run for up to 2 s, and each holds a trial.

**Fix.** A reload starts no guard within 7 s of one that Patroni has started for another event, if that one is alive.

**Cost.** None was measured. A guard that is replaced in the middle of a trial still switches the file again.

**Tests.** `a_low_primary_keeps_the_lead_until_its_successor_would_have_a_follower` and `a_primary_that_can_commit_nothing_gives_way_beside_a_low_standby`. They show it only now and then.
