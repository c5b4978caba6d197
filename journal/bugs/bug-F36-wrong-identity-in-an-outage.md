# F36: An edge that started in a shard's outage announced a wrong identity

The ledger tester found it. Once a shard's identity had changed, an edge that started while it was down refused good handles,
and gave out handles that were refused for good.

**Cause.** The map's copy of an identity stands in for a shard that is down, and no change of identity wrote a new map.

**Fix.** `identity --change` writes a new map. When an edge has changed an identity, or an earlier release's command has, an
edge writes it a few seconds later, as for F35.

**Cost.** None seen.

**Test.** `restores::the_map_follows_every_change_of_identity`.

## In format 2

Only commands write the charter, so the second half of that fix is gone. After a rollback that only an edge has noticed, an edge that cannot reach that
shard has its former identity. No payment runs twice. It ends with `identity --accept-loss`, which such a rollback needs anyway.

To let edges write the charter again was designed, and not built. An edge that was paused through a `join --replace` could write to the replaced store. With a
version from the clock, that charter would outrank the replacement. With the next number, two histories from one backup could get the same version.
Either trades a refusal for a way to pay twice.

**Tests.** `every_edge_learns_of_an_unannounced_rollback_once_its_loss_is_accepted`, and `every_edge_learns_of_it_before_that`, which is expected to fail.
