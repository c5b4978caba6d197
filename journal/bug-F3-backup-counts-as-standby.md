# F3: A base backup confirmed commits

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

One kind of history is still not seen, by reasoning. A logical consumer with a listed standby's name connects, reports the commit as replayed, and is gone before the look that the same session makes
straight afterwards. It also leaves no lasting trace: its slot is temporary, or it reports no flush, or it does all this for four commits in a row. Without `pg_read_all_stats`, that looks like a standby's word.
Refusing it would mean refusing every server with `wal_level = logical`. A role with that grant could check the standby's own position after each commit, which was not tried.

**Cost.** Each commit also waits for its replay, and a query that holds up replay on all standbys holds up payments. Not measured.

**Test.** `streams::an_archiver_with_a_standbys_name_confirms_nothing_for_a_role_that_cannot_tell_them_apart` and `a_subscriber_that_comes_and_goes_within_one_commit_confirms_nothing`.
