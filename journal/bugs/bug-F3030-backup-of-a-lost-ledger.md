# F3030: a backup of a lost ledger replaced the last good one

**Found by** the outside test of the operator's tools.

**How it showed.** The ledger's file was gone. The manual's command exited with 0, and left an empty database as `backup.db`.

**Cause.** `sqlite3` creates a file that is missing, and nothing looked at the copy.

**Fix.** The command opens the ledger with `mode=rw`, and checks the copy's application ID before it renames it. The restore checks the same of the backup.

**Cost.** None.

**Test.** `a_lost_or_damaged_file_replaces_no_backup_and_is_restored` in `crates/ledger/tests/it/manual.rs`.
