# F981: After one shard's rollback was noticed, lost payments ran on the others

The outside test of double payments found it. It took a second shard that was rolled back too, or a `spread` before any edge had reached the first.

**Cause.** Since [F36](bug-F36-wrong-identity-in-an-outage.md), a key's absence was judged by its own shard's past alone.

**Fix.** While a shard has a loss that an edge found, every shard refuses absent undated keys and handles. Only the first attempt at a drawn key that no app has stored goes on, as before. `identity --change --shard N` then marks all shards as lost, so that the refusal of undated keys lasts until `--accept-loss`.

**Cost.** Prepared payments stop on all shards until an operator's command. A machine that has not reached the lost shard since does not know of its loss.

**Test.** `losses::sharded::*::a_noticed_loss_counts_on_every_shard_until_it_is_accepted`.
