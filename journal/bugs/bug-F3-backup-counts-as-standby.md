# F3: A base backup confirmed commits

Superseded by [one shape of shard](../one-shape-of-shard.md).

The ledger tester found it. With both standbys down, a running `pg_basebackup` released commits, which one old disk then lost.

**Cause.** Patroni sets `synchronous_standby_names` to `ANY 1 (*)` when it has no standby, and the edge checked only that the setting was not empty.

**Fix.** After every commit on a replicated server, the edge reads the setting and the list of streams, in the same round trip. When they have changed it
sorts the streams, and the commit counts only if nothing but a standby matches the setting. Looking before the commit would miss a backup that releases one already waiting.

An ordinary role cannot see whether a stream replays. So under `*` only PostgreSQL's default names for a standby pass, and Patroni's members do not have those.

**Cost.** One more small statement for each commit. Not measured.

**Test.** `streams::a_base_backup_confirms_nothing_whatever_its_name` and `an_archiver_with_a_name_of_its_own_does_not_pass_for_any_standby`.

## The rest: impostors that the edge cannot see

That left two gaps. A role without `pg_read_all_stats` took a `pg_receivewal` with a standby's very name for that standby. And an impostor could connect, acknowledge and leave between two looks.

**Fix.** Commits on a replicated server wait for replay (`remote_apply`). A backup or an archiver never reports any, so PostgreSQL itself ignores its word, seen or not.
A logical subscriber does report replay, but leaves its position in its slot, which the look now includes. Whenever a look differs from the last, the edge checks the streams and
commits once more, until one commit lies between two equal looks. A slot that is read through SQL may never stand still, so three further commits among the same streams also do.

Requiring `pg_read_all_stats` was the other way. It would have stopped every running replicated ledger at its upgrade, and would not have closed the second gap.

**Cost.** Each commit also waits for its replay, and a query that holds up replay on all standbys holds up payments. Not measured.

**Test.** `streams::an_archiver_with_a_standbys_name_confirms_nothing_for_a_role_that_cannot_tell_them_apart` and `a_subscriber_that_comes_and_goes_within_one_commit_confirms_nothing`.

## A consumer that leaves no trace

Known by reasoning at first, and then shown. A logical consumer with a listed standby's name connects, reports a commit as replayed, and is gone before the next look.
It reports no flush, or its slot is temporary, so no slot shows it. The edge answered 201 while the only standby received nothing.

**Cause.** The looks show that nothing else was seen, and not that a standby has the commit.

**Fix.** With `wal_level = logical`, each commit also waits until a listed standby's own position has passed the end of the primary's WAL. A role with `pg_read_all_stats` reads it from the stream.
Any role reads it from the standby's slot, and Patroni gives each standby one. The list of streams is now also read after its fingerprint: one that connected between the two was never checked. That race has no test.

**Cost.** With `wal_level = logical` only: one more round trip for each commit, and a wait for what others have written meanwhile. The tester of this fix measured
a median of 146 ms against 77 ms, with a standby 30 ms away and 200 other rows a second, on a busy machine. At a lag of 1.5 s no payment was confirmed (F412, open).

**Test.** `streams::a_consumer_that_leaves_no_trace_confirms_nothing_if_the_standbys_position_can_be_seen`, which failed 3 times of 3 before,
and `a_shard_that_allows_logical_consumers_outlives_a_silent_standby_and_its_primary`.

**Still open,** if the role lacks that grant and a listed standby has no slot. (An archiver that has a slot and a standby's name passes for it too, so that two impostors together can still do it.)
PostgreSQL 15 then shows that role the same before and after the commit, whoever released it: the streams' process IDs and names, and a slot that has not moved.
That is also what it sees on a healthy ledger whose subscriber is down. So the edge must accept both or refuse both. We weighed these:

- Refusing such a server closes it. But it stops ledgers that followed 0.2.0's manual and run an honest subscriber, for a fault that needs a misnamed one. We judged that worse.
- A look inside the transaction would catch temporary slots, since a new slot waits for running transactions. It misses a lasting one.
- The edge could ask the standbys themselves, but only if its URL lists all of them and it can reach them.
- PostgreSQL 17 records when a slot was last used (`inactive_since`). That was not tried, since the tests run on 15.
