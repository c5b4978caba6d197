# F3010: A new shard lacked the bar on voids

The outside test of payments found it. An edge that started while the first shard was down believed voids on the new one.

**Cause.** A bar was written once, to the shards of that time.

**Fix.** `spread` copies bars before any slot moves, and an edge writes each bar that it knows to a shard that lacks it. A void needs a proof besides.

**Test.** `sweeps::a_new_shard_has_the_bars_before_its_first_claim`.

**Cost.** An edge's first void waits for a read of each shard in reach.
