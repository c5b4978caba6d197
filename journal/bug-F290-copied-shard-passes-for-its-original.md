# F290: A copied shard and its original both took payments

The second operator tester found it. Edges on the two kept writing their own store's identity into the map, which kept resetting the alert.
Third-party keys ran twice.

**Cause.** A store counted as replaced only if its place's offset had changed, and a copy keeps that.

**Not fixed.** We made a store count as replaced if its place had a new identity while it still had the one in its own map. That ended the double
charges, 19 before and none after. But the payments tester showed that one edge which briefly listed a stale backup then shut the live shard out
for good, so it is undone (F312). A copy should take a place only on an operator's word, or when it is shown not to be behind.
