# F2: A paused primary woke and led again

The ledger tester found it. A paused primary woke to a vacant key after its successor had confirmed payments. The successor was rewound
to it, or the shard stayed down for good.

**Cause.** Patroni runs no hook for a server that is already a primary, and writes `/history` a loop after edges begin to commit.

**Fix.** An election reserves a timeline in etcd. The new primary is read-only until a standby has replayed onto that timeline, and only then
records it as established. Elections compare positions on the established timeline, and `pg_rewind` runs only towards a proved primary.
A primary whose timeline has been ended stops itself. See [the guard's argument](../../deploy/patroni/bin/larkwire_guard/README.md).

Writing `/history` from the hook was the first idea. Patroni's source shows that it is no fence: a leader whose view is stale creates the key again
when it renews it, and then overwrites `/history`.

The first version still left the shard down when the successor was killed. A standby had seen the stale primary and meant to rewind, and
Patroni keeps such a node stopped until there is a primary, so it could not report. `larkwire-rewind` now says that it cannot rewind until there is a proved one.

A fault test then failed once in a busy run. The successor died after a standby had followed it but before that was recorded, and the former primary won.
PostgreSQL 15's `pg_rewind` goes by the last checkpoint's timeline, so it left both other nodes as they were, and neither could start. A timeline with a trusted follower now counts as
established, and a folder that `pg_rewind` would misjudge takes a fresh copy.

The tester's case gives up if Patroni has written `/history` before the first payment, which the trial makes likelier. Its adapted copy deletes that key instead.

**Cost.** A failover also waits for the new primary's hook to start, and for a standby to replay the rest of one WAL file, up to 16 MB. Not measured by itself.

**Test.** `elections::a_primary_that_wakes_to_a_vacant_key_gives_way_to_its_successors_commits`,
`a_successor_that_dies_as_it_is_promoted_loses_nothing`, `a_standby_that_has_followed_a_successor_on_trial_keeps_its_disk_when_that_dies` and `a_timeline_that_no_standby_followed_is_given_up_and_its_number_is_not_used_again`.

## The rest: a follower that returns with an old disk

The author of the first fix saw it by reasoning. With the successor lost, the woken primary takes the key, and the follower's old disk streams from it and
acknowledges commits until that primary's guard stops it. With that guard killed, a test showed the edges committing there, and finding that commits were lost.

**Fix.** A server starts with a libpq service that is not defined, so it cannot stream. Its guard defines the service once the node is trusted or is on the established timeline.
A node that is behind gets there by WAL that the guard reads from a proved primary, which acknowledges nothing.

Putting the new timeline's history file on the old disk was considered and dropped: a standby asks for the timeline of its own position, which the replaced primary serves.

**Cost.** After a start, a standby streams only once its guard runs. One that missed a failover reads the WAL up to the fork through SQL, 1 MB a session. Neither was measured.

**Test.** `elections::an_old_disk_confirms_nothing_for_a_replaced_primary_that_has_yet_to_stop`.
