# F3049: a command during a SQLite backup stopped payments

**Found by** the outside test of the operator's tools.

**How it showed.** `ledger list` held all payments for 2.5 s, and two at once failed them.

**Cause.** Each open empties the log. That checkpoint keeps writers out while it waits for the backup's read to end.

**Fix.** A checkpoint waits for about 50 ms. A reader that outlasts that shows that another process has the file open, which is all that the open needs to know.

**Cost.** None.

**Test.** `opening_the_file_does_not_wait_for_a_backup` in `crates/ledger/src/store/sqlite/mod.rs`.
