# F204: Copies of one SQLite ledger passed for one ledger

The second operator tester found it. Two edges whose state came from one image announced one identity. No alert fired, and
one handle was charged at each.

**Cause.** The identity was only a number inside the file.

**Fix.** The ledger records the homes in which edges have opened it: the file's birth time and, if it is on the root file
system, the machine's ID. An edge that finds a new home draws a new identity. It notes no loss, or every moved volume would
refuse third-party keys for a day.

The inode was left out, since some file systems change it at a reboot. So was the machine's ID for a file on a volume, which
containers with different IDs may share. A block copy of a data disk therefore goes unnoticed, as does any copy on a file
system with no birth times, or of a file that only earlier releases have opened. A third-party key still runs once on each
copy, as on any two ledgers.

**Cost.** Moving the file to another disk voids the handles that have not run, once.

**Test.** `locations::copies_of_one_file_are_different_ledgers_that_keep_its_keys`. Machines with different IDs were tried
only in `store::home`'s unit test, which was written with the fix. No reboot was tried.
