# F201: One shard that came back empty stopped every shard

The second operator tester found it. With one of three shards up but empty, nothing was replayed and no payment ran, even
after it was stopped again.

**Cause.** A store with no map voided the whole layout, as a mistake in the list would.

**Fix.** An edge that has found a shard at a location knows that its list is right. If that store loses its map, only its
keys are refused, with the cause. An edge that starts meanwhile cannot tell, and still refuses every payment until `join
--replace`.

**Cost.** None.

**Test.** `restores::a_shard_that_comes_back_empty_stops_only_its_own_keys`.

## What was left

An edge that started meanwhile still refused everything. But whether the store is empty or the URL is wrong, the other shards are in their places.

**Fix.** A store with no map, in a place that the map has, stops only that place's keys, and the memory of which stores were shards is deleted.
The case then showed that clients were still steered to that shard, as to a replaced one. They no longer are.

**Cost.** A list with one wrong, empty store no longer stops every payment. The test of wrong lists now checks that it takes none of its own.

**Test.** `confirmation::an_edge_that_starts_beside_an_empty_shard_uses_the_others`.
