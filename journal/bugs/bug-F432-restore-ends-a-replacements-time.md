# F432: A restore in place ended a replacement's refusal

The operator tester found what was left of F401. While an edge was cut off with shard 1's old store, a shard was restored in place. By the command's advice
10 of 10 lost keys ran again, and by the manual's flag 5 of 5.

**Cause.** The advice named one shard, but gave a command that spoke for all. And one flag stood for two statements: that this restore left no old store, and that all earlier ones have stopped.

**Fix.** With `--change`, the flag only keeps the restore from adding time. It does not even do that if the backup is from before its shard was last replaced, since that has forgotten the time.
The advice names every shard whose time runs, and `--shard` now works without `--change`. F480 and F483 close two holes in this.

**Cost.** Restoring one backup twice needs a second command.

**Test.** `replacements::*::a_restore_in_place_adds_no_time_and_ends_none`, and the CLI's `the_word_on_one_shards_old_store_says_nothing_of_anothers`. That one expected a restore of shard 1 to end
its replacement's time, which was this bug. It now expects the opposite.
