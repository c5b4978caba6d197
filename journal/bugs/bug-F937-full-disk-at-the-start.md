# F937: an edge that started on a full disk answered long bodies with 413 for good

The outside tests of upgrades and of the edge both found it.

**Cause.** The default `spool_budget` was measured once, and then served as a limit on a request.

**Fix.** It is measured again whenever a body would take it past half. Only a stated budget gives 413, and a measured one gives 503.

**Test.** `whole_bodies::a_body_past_the_disks_free_space_may_be_sent_again` and `spool::disk::tests::a_budget_from_a_full_disk_is_measured_again_before_it_refuses`.

**Cost.** While the spool is over half full, each write to it asks the disk for its free space.
