# F152: `identity --change` on shard 0 alone kept an old map

The disks tester found it. An edge with the shorter list paid again after shard 0 was restored from between `join` and
`spread`.

**Cause.** A short list passed if the store's own, old map gave the other shards no slots.

**Fix.** A change of identity needs every shard that the map names. Edges with the whole list publish the newest map (F35),
and an edge that has once been shut out for a short list stays out until it restarts.

**Cost.** A shard that has joined must be up for a change of identity, even if it has no slots.

**Test.** `restores::an_identity_changes_only_with_every_shard_listed` and
`an_edge_that_was_shut_out_for_its_short_list_stays_out_after_a_restore`.
