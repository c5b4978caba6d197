# F36: An edge that started in a shard's outage announced a wrong identity

The ledger tester found it. Once a shard's identity had changed, an edge that started while it was down refused good handles,
and gave out handles that were refused for good.

**Cause.** The map's copy of an identity stands in for a shard that is down, and no change of identity wrote a new map.

**Fix.** `identity --change` writes a new map. When an edge has changed an identity, or an earlier release's command has, an
edge writes it a few seconds later, as for F35.

**Cost.** None seen.

**Test.** `restores::the_map_follows_every_change_of_identity`.
