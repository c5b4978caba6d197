# F3102: after two quick take-overs, an edge borrowed the tile that it had overwritten

The outside test of the cache found it.

**Cause.** The second edge handed over its record of changes while the first could still write unseen.

**Fix.** It hands over none then, and an edge with no record borrows only what was fetched after it took over.

**Test.** `an_edge_whose_elder_may_still_write_hands_over_no_history_and_its_heir_borrows_nothing_older`, in the store.

**Cost.** Such an edge has its owners fetch again, as after a restart. So does one that takes over from 0.6.0.
