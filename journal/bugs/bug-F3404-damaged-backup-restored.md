# F3404: the printed restore put a damaged backup over a sound ledger

**Found by** the outside test of the restores' fixes.

**How it showed.** A backup that was cut within its last page replaced the ledger, and the command exited with 0.

**Cause.** The command read only the backup's header.

**Fix.** It first runs SQLite's integrity check on the backup, and compares the file's length with its count of pages.

**Cost.** The backup is read once more. SQLite has no checksums, so changed bytes within a record still pass.

**Test.** `a_damaged_backup_replaces_no_ledger` in `crates/ledger/tests/it/manual.rs`.
