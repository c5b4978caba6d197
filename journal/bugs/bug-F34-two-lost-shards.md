# F34: Two lost shards could not be replaced

The operator tester found it. `--replace 1` asked for `--replace 2`, and the reverse.

**Cause.** The flag took one shard, and any other empty one ended the join.

**Fix.** `--replace` can be repeated, and so can `identity --shard`. Every store is checked before any is changed.

**Cost.** None.

**Test.** `stores::two_lost_shards_are_replaced_together` in the command's suite. It was written after the fix, and fails
against the program of 0.2.0.
