# F290: A copied shard and its original both took payments

The second operator tester found it. Edges on the two kept writing their own store's identity into the map, which kept resetting the alert.
Third-party keys ran twice.

**Cause.** A store counted as replaced only if its place's offset had changed, and a copy keeps that.

**First attempt.** We made a store count as replaced if its place had a new identity while it still had the one in its own map. That ended the double
charges, 19 before and none after. But the payments tester showed that one edge which briefly listed a stale backup then shut the live shard out
for good, so it is undone (F312). A copy should take a place only on an operator's word, or when it is shown not to be behind.

**Fix.** A file that is found to be a copy says so until it is given a map. Beside shards that are no copies, edges refuse its keys and leave the map
alone, so a stray edge harms nobody. `identity --change --shard N` gives it the place, notes a loss and shuts out the original. That command now records
the file's home, or the first edge would take it for a copy again.

Nothing can show that a copy is not behind. The shards' clocks agree only to some seconds, and the original may take a key after any comparison.

If every shard is a copy, they go on as another ledger, as one store does. Refusing those would stop all payments when a volume is moved, or a container gets a new
machine ID. Their first map changes every offset, so that a list which mixes them with originals is refused too.

As first landed, this also refused a lone ledger that was moved and then joined before any edge had opened it. A test of the edge's that we had not run showed that.
A file now notes its birth time as it becomes a shard.

**Cost.** Moving one shard takes two commands. So does a false alarm that hits only some of the shards, such as a new machine ID in a ledger that also has
PostgreSQL shards. A copy that is not noticed at all is F204.

The tester's case waits for the edge on the copy to be ready, and so exits 2. A copy of it that does not wait, and counts charges, had 22 keys twice before and none after.

**Test.** Those in `copies`. The first replaces F312's test, which waited for the map to name the stray copy. It now checks that the map stays as it was.
