# F146: An edge lost in the middle of a batch kept its key locked

The disks tester found it. The link went silent just before a batch's Sync. Every retry of that key then stalled a healthy edge.

**Cause.** PostgreSQL 15 has no limit for the time between Execute and Sync.

**Fix.** As for [F145](bug-F145-paused-gatherer-keeps-locks.md). Sessions now also have TCP keepalives, which end those of a lost machine under any login.

**Cost.** As for F145.

**Test.** `stranded::the_key_of_an_edge_that_is_lost_in_the_middle_of_a_batch_is_freed`.
