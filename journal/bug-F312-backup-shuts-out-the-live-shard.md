# F312: A stale backup of a shard shut the live one out

The payments tester found it. One edge listed the backup for 8 s, and every other then refused that shard's keys for good. No release has it.

**Cause.** The fix to F290 let any copy take a shard's place, without asking whether it was behind.

**Fix.** That fix is undone, so F290 is open again.

**Test.** `confirmation::a_stray_edge_on_a_copy_does_not_shut_out_the_live_shard`.
