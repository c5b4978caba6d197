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

**Cost.** With two shards and one down, third-party and apps' own keys stop on the other if the edge restarts, if that shard is away for 6 s too, or after a retention.

**Test.** `confirmation::a_replaced_store_that_is_reached_alone_runs_no_key_twice`, `a_store_that_was_away_needs_the_others_word_again` and
`the_other_shards_word_lasts_one_retention`.

## The edge that is cut off

An operator tester showed the rest: an edge kept only its old store, paid there 70 s after the replacement, and the retries ran again once the loss had lapsed.

We had called that impossible to fix, since such an edge sees the same as in an outage of the other shard. That is true of the edge, and
overlooked the new store, which can refuse for longer.

**Cause.** The loss was dated at the replacement, though keys go on being lost for as long as an edge pays at the old store.

**Fix.** The loss is dated at the end of that time: a retention and its slack ahead. If the replaced stores are most of the shards they confirm each other,
so it is dated a thousand years ahead. `--accept-loss` fails while the date lies ahead. `--old-stores-stopped` is the operator's word, and brings it back
to now. A later loss no longer overwrites a later date. A restore of some shards is treated alike, since nothing in a backup says whether its original still runs.
Edges of 0.2.0 honour the date too. One that is itself cut off asks no other shard, so the time has no end either if a store has such an edge's session on record.

A restore of every shard is left as it was. Like a lone store's backup beside its original, that makes two ledgers with two identities, which the alert reports.

**Cost.** Without the operator's word, third-party keys on such a shard are refused for two retentions, not one, or without end. A script that
runs `--accept-loss` straight after `--shard` or `--replace` needs the new flag. So do the shared cases of F24 and F25, which otherwise exit 2; copies with the flag pass.

The tester's case waits for the loss to lapse, which now takes longer than it allows. A copy that retries each second until the keys' retention is over
charged 17 of 30 twice before, and none after. A first copy only waited longer, and charged 14 twice, 158 s apart. That is past their 90 s, when any third-party key runs again.

**Test.** The three in `replacements`. The two tests above that accept a loss now give the word first.
