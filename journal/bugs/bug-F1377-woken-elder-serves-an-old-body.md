# F1377: an old edge that woke after a take-over served a body that had been replaced

Work on [F1376](bug-F1376-deposed-edge-tells-no-heir.md) found it. The old edge was paused, and the new one answered a PUT after 10 s without it. Reads were then sent on 20 kept connections to the old edge. When it woke, two got the old body.

**Cause.** Its workers answered before its main thread had read that it was left behind.

**Fix.** While an edge has an heir, its cache holds a lease of 9 s, which each pulse renews. No heir gives up sooner. A lease that has lapsed is never renewed, and nothing is found in the cache from then on.
Emptying the cache on the heir's word would leave the same race.

**Test.** `cache::store::tests::nothing_from_before_a_lease_lapsed_is_found_again`, and `take_over::hangs::an_old_edge_that_wakes_serves_nothing_that_was_replaced_while_it_slept`, which failed in both runs with the lease switched off.

**Cost.** An old edge that is paused for 9 s sends its remaining reads to backends, and starts with an empty cache if it takes charge again. An elder of 0.4.0 has no lease.
