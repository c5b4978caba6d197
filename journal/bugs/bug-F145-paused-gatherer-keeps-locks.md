# F145: A paused gatherer kept its edges' rows locked

The disks tester found it. The gatherer was paused while PostgreSQL sent it a large answer over a Unix socket, and its edges took no payment.

**Cause.** Rows are sent before the commit, and no limit of PostgreSQL's ends a blocked write.

**Fix.** Every connection, before its first batch and then every 4 s, ends the sessions whose uncommitted batch began over 4 s ago and is waiting for its client.

**Cost.** One look at `pg_stat_activity` for each connection every 4 s. Not measured. A login can end only sessions that it may see and signal.

**Test.** `stranded::a_batch_whose_answer_nobody_takes_is_ended`.
