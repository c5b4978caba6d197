# F4: A logical subscriber confirmed commits

The specs tester found it. With `synchronous_standby_names = '*'` and the standby down, a subscriber released commits, and a failover lost them.

**Cause.** As for [F3](bug-F3-backup-counts-as-standby.md).

**Fix.** The same check. A stream that has a database is logical, whatever its name.

**Cost.** A server with `*` and a subscriber takes no payment until its standbys are named. The edge's log says so.

**Test.** `streams::a_logical_consumer_confirms_nothing_whatever_its_name`.
