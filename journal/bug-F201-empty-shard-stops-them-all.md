# F201: One shard that came back empty stopped every shard

The second operator tester found it. With one of three shards up but empty, nothing was replayed and no payment ran, even
after it was stopped again.

**Cause.** A store with no map voided the whole layout, as a mistake in the list would.

**Fix.** An edge that has found a shard at a location knows that its list is right. If that store loses its map, only its
keys are refused, with the cause. An edge that starts meanwhile cannot tell, and still refuses every payment until `join
--replace`.

**Cost.** None.

**Test.** `restores::a_shard_that_comes_back_empty_stops_only_its_own_keys`.
