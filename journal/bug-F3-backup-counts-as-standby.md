# F3: A base backup confirmed commits

The ledger tester found it. With both standbys down, a running `pg_basebackup` released commits, which one old disk then lost.

**Cause.** Patroni sets `synchronous_standby_names` to `ANY 1 (*)` when it has no standby, and the edge checked only that the setting was not empty.

**Fix.** After every commit on a replicated server, the edge reads the setting and the list of streams, in the same round trip. When they have changed it
sorts the streams, and the commit counts only if nothing but a standby matches the setting. Looking before the commit would miss a backup that releases one already waiting.

An ordinary role cannot see whether a stream replays. So under `*` only PostgreSQL's default names for a standby pass, and Patroni's members do not have those.

Two gaps are left. A role without `pg_read_all_stats` takes a `pg_receivewal` that has a listed standby's very name for that standby. And an impostor that matches the setting
could connect, acknowledge and leave within one commit's wait.

**Cost.** One more small statement for each commit. Not measured.

**Test.** `streams::a_base_backup_confirms_nothing_whatever_its_name` and `an_archiver_with_a_name_of_its_own_does_not_pass_for_any_standby`.
