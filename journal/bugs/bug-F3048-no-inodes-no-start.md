# F3048: an edge did not start on a disk with no inodes

**Found by** the outside test of the design review's leads.

**How it showed.** SQLite could not make its side files, and the edge exited, so it served no tile either.

**Cause.** SQLite reports that as it does a wrong path, which ends a start.

**Fix.** The error counts as passing if the disk has no inodes left, or is read-only.

**Cost.** An edge whose ledger is mounted read-only by mistake now starts, logs that, and answers payments with 503.

**Test.** `a_disk_with_no_inodes_left_stops_only_payments` in `crates/ledger/tests/it/sqlite.rs`.
