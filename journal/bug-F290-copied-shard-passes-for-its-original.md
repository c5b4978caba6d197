# F290: A copied shard and its original both took payments

The second operator tester found it. Edges on the two kept writing their own store's identity into the map, which kept resetting the alert.
Third-party keys ran twice.

**Cause.** A store counted as replaced only if its place's offset had changed, and a copy keeps that.

**Fix.** It also counts as replaced if its place has a new identity while it still has the one in its own map.

The tester's script asks that the two edges report different identities. They now report one, and the old edge refuses that shard's keys. A copy of
the script that counts charges shows 19 keys charged twice before the fix, and none after.

**Cost.** A stray edge on a copy of one shard takes that shard's place, and stops its keys on the others until an operator acts. Keys that the
original took after the copy was made are lost commits, as after any restore.

**Test.** `confirmation::a_shard_is_shut_out_once_its_copy_has_taken_its_place`.
