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

**We thought no fix possible** for a block copy on a machine with the same ID, or none. Its file, inode and birth time are the original's, and only the boot ID
differs, as after a reboot. A new identity at each reboot would refuse the retries that a crash calls for, which have to be safe and to work. An image
that only an earlier release has opened, if it is copied by blocks, likewise looks like an upgrade in place.

**Cost.** A container with a new machine ID that is the first to open a volume after a reboot voids the handles that have not run.

**Test.** `confirmation::copies_of_a_file_that_only_earlier_releases_have_opened_are_different_ledgers`. Volumes were tried only in `store::home`'s unit
test, and a file system without birth times not at all.

## The argument was wrong

A tester who worked as an operator pointed out that more than the boot ID differs in most clones.

**Fix.** The ledger also records the serial numbers of its disk, as Linux shows them, and a disk with none of them is a new home. Host names and MAC addresses
were left out, since containers change them at a restart, when retries matter most.

**Still open** where the disk shows no serial number, or the same one, and for an image that only an earlier release has opened. The tester proposed a fix for those too: a new
identity at each boot, with the former one still good for stamps from before it. We found no flaw in it for one store, and did not try it. It changes what every reboot
does to stamps, to the shard map and to edges of 0.2.0, and there was no time to test that.

**Cost.** A disk whose serial numbers all change voids the handles that have not run, once.

**Test.** `store::home::tests::a_copy_of_the_blocks_on_another_disk_is_a_new_home_whatever_the_machine_is_called`, on an imitation of `/sys`. The earlier unit test had
never been seen to fail. It does, when the machine's ID is left out of the comparison, and again when boot IDs are.

## An identity for each boot

**Fix.** The first edge to open a lone SQLite ledger after a boot draws a new identity, and notes the former one with the clock's last second. A stamp counts if it has the present
identity, or a former one and no later time. A reboot thus refuses nothing, while a clone refuses what its original or another clone gave out after they parted.
Each note names its heir, so any other change of identity voids them all, even one by 0.2.0.

The boot ID alone was the first design. But a container may have its own, and 0.2.0 notes none, so the identity would have changed under running edges. The ledger's last tick must
therefore be from before the boot too. That also covers an image of 0.2.0.

**Cost.** `larkwire_ledger_info` and `ledger identity` change at a reboot. An edge of 0.2.0 that runs after such a change refuses earlier stamps whose keys have not run.

**Test.** `reboots`. The clone's test failed before. The others show that a reboot voids nothing, also after a growth or for a freed doubt, and that it ends no loss. No real reboot was tried.

**Still open.** No fix is possible for a stamp from before the image, or for a key with none: each clone then has just what a rebooted original has, which must run it.
A copy that sees no boot, as in a container on the same host or after a memory snapshot, has nothing new either. That is what the case plays, so it still shows.
Shards were left out. Their identities are mixed into one stamp and change one at a time, and we had no time to test every mixture.
