# F578: A read stayed at a sick edge

**Cause.** An edge says once that it is sick, and the read looked once for a way round. If there was none at that moment, it waited for the edge's recovery. A detour can be barred so when a run of losses has taken it back to the sick edge. We did not trace the run that showed the bug.

**Fix.** The read looks again every 250 ms.

**Test.** `tunnels::a_read_that_at_first_has_no_way_round_a_sick_edge_takes_one_that_opens_later`.
