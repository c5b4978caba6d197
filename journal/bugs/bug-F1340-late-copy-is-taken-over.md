# F1340: A take-over from 0.4.0 accepted a copy that came up late

The outside test of the operator's tools found it. Three payments ran twice.

**Cause.** The heir refused only a store that it had seen idle. One that it could not reach passed, and was then judged by its identity, which a copy shares.

**Fix.** Before it opens the ledger, the heir must see the clock move on every shard that has slots. It refuses all else, after up to 10 s.

**Cost.** An edge of 0.4.0 cannot be taken over while such a shard is down, or if no edge reaches it. Wait, or restart it. A copy on which another edge works still passes ([F1166](bug-F1166-live-copies.md)).

**Test.** `witnesses::an_heir_with_no_testimony_must_reach_each_shard_that_has_slots`.
