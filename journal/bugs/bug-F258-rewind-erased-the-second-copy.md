# F258: A rewind erased the second copy of confirmed payments

The tester of the cluster's fixes found it. One standby lagged, the primary crashed, and it was rewound from its successor. The successor's disk was lost during that rewind. The guard emptied
the half-rewound folder, the lagging standby led, and 76 of 88 confirmed payments ran twice.

**Cause.** The fix of F147 let a primary on trial be a source, because it holds every confirmed commit. Nobody asked who else did.

**Fix.** A folder is rewound in place only once the source's timeline is established, when a follower holds all that it does. Before that, the node takes a whole copy beside
its data, and deletes the old data only after one rename has marked the copy as whole. It drops the copy if the source loses the key, or if a follower makes a rewind safe.
Waiting for a follower would have been simpler, but two nodes would then not go on without the third.

The same mistake was in two more places. A rewound folder could not start without WAL that only the source had, so it now fetches that before it counts. And a standby that was too far
behind gave up its disk while anything at all streamed, a backup too. Now it has to be a member.

The first version stopped the shard in the test of a crash during the move. The node led from its copy, which has no old WAL, so neither other node could follow, and neither
would give up its disk. A standby that is too far behind now takes a copy beside its data too, when no other member streams.

The tester's case waits for `pg_rewind`, which no longer runs there. Its adapted copy also accepts `pg_basebackup`.

**Cost.** If the third node fails or lags during a failover, the former primary needs room for a second copy, and payments wait for that copy or for the third node.
The time grows with the ledger, and was seen only on the tests' small ones.

**Test.** All of `second_copies`. That a backup does not count as another member has no test.
