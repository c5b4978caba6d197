# F24: A replaced shard took payments when it returned

The operator tester found it. An edge that still listed the old store paid there, and 11 of 20 retries were charged again.

**Cause.** A store counted as a shard if its map had the ledger's name and the right index. Nothing in a newer map shut it
out.

**Fix.** Replacing or restoring a shard now always changes its offset in the map. A store whose own map has another offset
than the newest, and whose identity is not the newest map's, has been replaced. Edges refuse its keys and say why, and
commands refuse the list. The map's format is unchanged.

The first version barred a healthy shard for a second after `identity --change`, on what it had said before. An existing test
caught that, and such a store is now asked again first.

One limit stays. An edge that reaches only the old store cannot learn of the new map. Telling that from an ordinary outage of
the other shards would need a majority of shards for every payment. Stamps and the refusal of lost keys still cover that
time, unless the loss has been accepted or the retention has passed.

**Cost.** None seen.

**Test.** `restores::a_store_that_was_replaced_takes_no_payment`.
