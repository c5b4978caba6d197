# F402: A join just after a move of all shards stops payments

The tester of the operator's fixes found it in F290's fix. After `cp -a` of both shards and `join` or `join --replace`, every payment got 503.

**Cause.** Only an edge found out that the files were copies, after the command had written its map. The newcomer was no copy, so they were
copies beside an original. `identity --change --shard` had the same fault for the shards that it did not name.

**Fix.** These commands have every shard find out first. If all are copies, but for empty stores in lost places, the command's own map changes their offsets.
Mending before the join, as the tester suggested, would have given an empty store a map before it had noted its loss.

**Cost.** `join` refuses a lone copy among originals, which only edges did before.

**Test.** The last three in `copies`.

**That fix was undone.** The next tester ran `join` on the host of an edge whose container had a machine ID of its own. The command took a live shard for a copy, marked it, and
its payments stopped. Nothing had been moved. A command cannot judge a file's home by its own machine.

**Second fix,** as that tester suggested. The first is back, but a command touches a shard that it was not told about only if no edge has noted the file's birth time.
For a ledger of 0.2.0, which has no such notes, the file must be younger than its last tick. The command also notes the boot ID, so that an edge in a container
does not take the same file for a copy a second time. A copy by blocks keeps its birth time, so only an edge notices that one, and a `join` before it still stops payments.

**Test.** `copies::a_join_from_outside_the_edges_container_takes_no_live_shard_for_a_copy` fails with the first fix, and the three before it fail with neither.

What is left has the case `operator/moved-shards-then-join-stops-payments.py`, in which the disk moves to another machine.
