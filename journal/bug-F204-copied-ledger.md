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

## What was left

**Fix.** Three more kinds of copy are noticed. The ledger's clock starts at the time of its making, so a file with no home on record is a copy if it was
born after a reading of that clock. The machine's ID now counts on a volume too, unless the ledger has been opened under this boot ID. Where there are
no birth times, the inode stands in.

**No fix is possible** for a block copy on a machine with the same ID, or none. Its file, inode and birth time are the original's, and only the boot ID
differs, as after a reboot. A new identity at each reboot would refuse the retries that a crash calls for, which have to be safe and to work. An image
that only an earlier release has opened, if it is copied by blocks, likewise looks like an upgrade in place.

**Cost.** A container with a new machine ID that is the first to open a volume after a reboot voids the handles that have not run.

**Test.** `confirmation::copies_of_a_file_that_only_earlier_releases_have_opened_are_different_ledgers`. Volumes were tried only in `store::home`'s unit
test, and a file system without birth times not at all.
