# F235: `edge --check` called a busy SQLite ledger malformed

The ledger's fix tester found it, in 6 of 1,006 checks beside an edge that was paying. The fix to F39 caused it.

**Cause.** The check reads the file without its log. A checkpoint writes the new count of pages before the file has grown,
and SQLite calls such a file corrupt.

**Fix.** If the file has a log, the check sets `writable_schema`, with which SQLite takes a short file. It still opens it read-only.
Reading the header directly was rejected: closing a descriptor drops all of a process's locks on that file, and a program may call
the check while it has the ledger open.

**Cost.** The check no longer notices a truncated file that has a log.

**Test.** `locations::a_file_in_the_middle_of_a_checkpoint_passes_the_check`.
