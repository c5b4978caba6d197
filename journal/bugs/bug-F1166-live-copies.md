# F1166: Each live copy of a ledger can run a key (replaced by [copies-fail-closed.md](../copies-fail-closed.md))

It is what readings left of the outside tests' finds. **It is open.**

**Cause.** A copy has all that its original had, and the two never meet.

**Fix.** None can exist without an arbiter that both reach. A copy whose original runs on holds the same bytes, and gets the same requests, as one whose original has been stopped. The second is a sound move or failover, and must run a new key. So the first runs it too, as does its original.
A request tells them apart only if it names a commit from after the copy. An undated key names none, nor does a handle from before the copy, nor on PostgreSQL the stamp of a phone up to 0.4.0.

SQLite voids earlier handles at any sign of a copy. On PostgreSQL a base backup shows no sign that a promoted standby lacks. A restored dump does, and that part is closed.

**Test.** `witnesses::an_undated_key_runs_once_among_live_copies_on_two_machines`, expected to fail.

## Restored dumps

A stored handle ran at the original and again at a restored dump. Now the first connection to a copy notes each run's last batch. A reading up to there runs no absent key. The identity stays, and held keys and new payments are untouched.

| Sign | Why not |
| --- | --- |
| The system identifier | `pg_upgrade` starts from `initdb`, which draws a new one. A restore on the same server keeps it. |
| A table's OID | New servers count from the same number, so a second move can repeat the first one's OIDs. With the identifier, that looks just like `pg_upgrade`. |
| One row's `xmin` | New servers repeat transaction IDs too. |
| Two rows, of which one has the `xmin` that both name | Chosen. A restore gives both the same. |

The first three were ruled out by reasoning, and not built.

SQLite's code was not shared. Its stamps name runs and PostgreSQL's do not, so the sign joins the judging of readings. SQLite's rule also hides stored errors and earlier freeings, which would have brought F1195, F1265 and F1347 to every move on PostgreSQL.

**What is left.** A key still runs at each dump if its text was freed within the retention, by any user. So does a handle with no reading, one at an edge of 0.4.0, and one whose retry has a later reading from an edge that outlasted the move. `CREATE DATABASE ... TEMPLATE` copies blocks, and leaves no sign. F1466, F1485 and F1486 each leave a little more.

**Tests.** `dumps::a_restored_dump_refuses_earlier_handles_that_it_lacks`. `dumps::upkeep_upgrades_and_failovers_end_no_handle` runs `pg_upgrade`, but between servers of one version.
With the fix taken out, the first fails, as do `only_the_shard_that_has_moved_refuses_earlier_handles` and `an_edge_that_outlasts_a_move_refuses_only_its_earlier_handles`. The fix's other four tests pass then, since they check that it refuses no more than it should.

Four tests in `dumps` are expected to fail, for a base backup, a handle with no reading, a freed one, and one from a shard's outage over an hour after the restore. Their names have `runs_once_at_a_ledger_and_its`.

**Cost.** A move by dump ends the handles that had not run. Connecting takes one more statement, and at a copy one more round trip. An edge that finds a loss connects again.
