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
shard had its former identity, until `identity --accept-loss`. No payment ran twice.

To let edges write the charter again was designed, and not built. An edge that was paused through a `join --replace` could write to the replaced store. With a
version from the clock, that charter would outrank the replacement. With the next number, two histories from one backup could get the same version.
Either trades a refusal for a way to pay twice.

Passing the news through the other shards would not cross a cut between regions.

**Fix.** A key's absence depends only on its own shard's past. So stamps carry the charter's identity, which every edge agrees on, and a shard honours that while its own identity is the one in the charter.
The shard that was rolled back refuses those stamps, and drawn keys are steered to the others. Only an edge that reaches no other gives out the changed identity, as on a ledger of one shard.

**Cost.** That shard takes no drawn keys until an operator's command, which then ends the stamps given meanwhile. And one shard's witness no longer speaks for the others: if several are rolled back,
each has to be noticed, and so does one whose slots an operator moves before any edge has reached it. The manual never allowed relying on a witness.

**Tests.** In `restores`: `edges_and_operators_agree_on_the_identity_before_that_too`, which failed before, and `edges_honour_each_others_stamps_whether_or_not_they_reach_a_shard_that_was_rolled_back`.
The simulation finds a double run without the safeguard `Intact`.
