# F978: A SQLite ledger that was moved without its log ran its latest keys again

The outside test of double payments found it. `mv ledger.db` after a kill left the latest commits behind.

**Cause.** Nothing in the file says that it had a log.

**Fix.** A [witness](../kept-witness.md) is also matched by the ledger's name, so the edge finds its last batch missing at the new path, and takes no payment until `identity --change`. A flag in the file was proposed instead. A crash just after a checkpoint would have made that a false alarm.

**Cost.** None beyond the witness. A move to another machine leaves that behind too, and is not noticed.

**Test.** `witnesses::a_file_that_is_moved_whole_pays_and_one_without_its_log_runs_nothing_again`.
