# F35: A stopped `spread` stopped a sixth of payments

The operator tester found it. The command ended between two shards' writes of the map. Keys that were leaving the second
shard got 503, and clients were not steered away.

**Cause.** Only the command published maps, and a slot counted as open although its old shard lacked the map.

**Fix.** An edge that sees the shards differ for 2 to 4 s, with all of them up, publishes the newest map. Until then such
slots do not count as open.

**Cost.** Edges now write maps, though only when the shards differ.

**Test.** `restores::edges_pass_on_a_map_that_a_stopped_spread_left_on_one_shard`.
