# F312: A stale backup of a shard shut the live one out

The payments tester found it. One edge listed the backup for 8 s, and every other then refused that shard's keys for good. No release has it.

**Cause.** The fix to F290 let any copy take a shard's place, without asking whether it was behind.

**Fix.** That fix is undone, and [F290](bug-F290-copied-shard-passes-for-its-original.md) was fixed in another way.

**Test.** `copies::a_stray_edge_on_a_copy_neither_pays_there_nor_shuts_out_the_live_shard`.
