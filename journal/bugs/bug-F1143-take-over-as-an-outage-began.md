# F1143: A take-over failed in the first seconds of a ledger's outage

CI found it, when the case of F1051 could no longer start its heir.

**Cause.** An heir needs its elder's witnesses to open the ledger, so it asks for the offer seconds sooner than in 0.4.0. The offer then called a shard usable that the elder had just lost, and was never corrected.

**Fix.** The elder reports each change of its shards until the heir is ready. An heir of 0.4.0 skips that note.

**Cost.** None.

**Test.** The command's `take_over::reloads::an_heir_need_not_reach_a_shard_that_its_elder_has_lost_since_the_offer`, which failed before.
