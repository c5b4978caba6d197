# F313: A standby that needed WAL to take connections never streamed

The second tester of the cluster's fixes found it. A standby was restarted after a checkpoint in a transaction with 100 savepoints, or came back without its WAL. It never joined.

**Cause.** The fix of F2 lets a server stream only once its guard has looked at it through SQL, and Patroni starts the guard only once it takes connections.
I had assumed that every standby gets that far on its own WAL.

**Fix.** `larkwire-postgres` starts a guard of its own if the server is still held back after 4 s. That one goes by the control file. It lets the server stream if that is on a recent enough timeline,
and otherwise fetches a proved primary's WAL until it takes connections.

**Cost.** Such a start takes 4 s longer.

**Test.** `rejoining::a_standby_that_takes_no_connections_without_more_wal_gets_it_before_and_after_a_failover`.

## When that WAL is gone

If the primary had dropped the WAL that such a standby needs, it never took a fresh copy. That was found by reading `launch.py`, and its case
then showed it: the standby had not joined after 90 s, where one that takes connections did.

**Fix.** That guard now stays until the server takes connections. If a whole file is missing between the standby's WAL and the primary's oldest, it gives the disk up, by the same code
and rule as for any standby. The control file would not do for that: it lags, so a server that was merely replaying would have been copied again and again. The WAL files' own headers do.

**Cost.** If the standby's last file is the one just before the primary's oldest, nothing shows whether it is whole. The standby then waits until the primary drops one more.

**Test.** `rejoining::such_a_standby_takes_a_copy_if_that_wal_is_gone`.
