# F402: A join just after a move of all shards stops payments

The tester of the operator's fixes found it in F290's fix. After `cp -a` of both shards and `join` or `join --replace`, every payment got 503.

**Cause.** Only an edge found out that the files were copies, after the command had written its map. The newcomer was no copy, so they were
copies beside an original. `identity --change --shard` had the same fault for the shards that it did not name.

**Fix.** These commands have every shard find out first. If all are copies, but for empty stores in lost places, the command's own map changes their offsets.
Mending before the join, as the tester suggested, would have given an empty store a map before it had noted its loss.

**Cost.** `join` refuses a lone copy among originals, which only edges did before.

**Test.** The last three in `copies`.

**Undone, so it is open.** The next tester ran `join` on the host of an edge whose container had a machine ID of its own. The command took a live shard for a copy, marked it, and
its payments stopped. Nothing had been moved. A command cannot judge a file's home by its own machine. Not tried: comparing only the file's birth time there. The three tests went with the fix.
