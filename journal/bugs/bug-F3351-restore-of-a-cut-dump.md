# F3351: the restore of a cut dump dropped the ledger

**Found by** the outside test of the operator's tools.

**How it showed.** `psql` took the file's end for the dump's, and committed.

**Cause.** The command tested only that the file was not empty.

**Fix.** The backup renames its file once it is whole, and the restore looks for the dump's last line.

**Cost.** None.

**Test.** `a_dump_that_was_cut_short_is_not_restored` in `crates/ledger/tests/it/manual.rs`.
