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

## What was left

An edge that reached only the old store still paid there. Only keys that no stamp vouches for could run twice, since a replacement changes the
ledger's identity.

**Fix.** Such a key runs only if more than half of the shards have answered with the edge's map since the key's shard last came back, and within the
retention. Replays and drawn keys go on. At first their word lasted a minute, but then any longer outage of one of two shards stopped such keys on both.

**No fix is possible** for the rest. An edge that stays in touch with one shard of two sees the same whether the other is down, or it is cut off and its
own shard was replaced. So does one that reaches two of three, both replaced. It has to go on paying while one shard is down. The refusal of lost keys
covers a retention of that unless the operator accepts the loss, so the manual says when that is safe.

**Cost.** With two shards and one down, third-party and apps' own keys stop on the other if the edge restarts, if that shard is away for 6 s too, or after a retention.

**Test.** `confirmation::a_replaced_store_that_is_reached_alone_runs_no_key_twice`, `a_store_that_was_away_needs_the_others_word_again` and
`the_other_shards_word_lasts_one_retention`.
