# F3342: a failed SQLite backup left the disk full

**Found by** the outside test of the operator's tools.

**How it showed.** The copy took every free byte and stayed, so all payments got 503.

**Cause.** The command checked no room, and removed its copy only at the next run.

**Fix.** It first compares the free room with the ledger's size, and removes its copy however it ends.

**Cost.** None.

**Test.** `a_backup_that_has_no_room_takes_none` in `crates/ledger/tests/it/manual.rs`.
