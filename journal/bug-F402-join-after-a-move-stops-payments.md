# F402: A join just after a move of all shards stops payments

The tester of the operator's fixes found it. Every old shard then counted as a copy. 0.2.0 does not have it.

**Cause.** Only edges note a file's new home. So `join` writes its map first, and the edge then finds copies beside a shard that is none.

**It is open.** It came too late for a fix to be tried. The tester suggests having `join` note the new homes before it adds a shard.
