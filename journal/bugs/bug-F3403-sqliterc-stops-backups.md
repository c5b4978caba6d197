# F3403: `~/.sqliterc` stopped the printed backup and restore

**Found by** the outside test of the restores' fixes.

**How it showed.** With `.headers on` in that file, both commands exited with 1 and printed nothing.

**Cause.** They compare sqlite3's output as text, and sqlite3 reads that file even in a script.

**Fix.** Each call has `-init /dev/null`, and a command that fails says why.

**Cost.** None.

**Test.** `the_operators_sqliterc_changes_no_backup_or_restore` in `crates/ledger/tests/it/manual.rs`.
