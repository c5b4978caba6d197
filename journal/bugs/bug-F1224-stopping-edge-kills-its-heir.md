# F1224: An old edge that was stopping killed its paused heir

The outside test of [F1056](bug-F1056-hung-heir.md)'s fix found it. Both edges were gone, and connections were refused.

**Cause.** Killing an heir and taking charge had different conditions.

**Fix.** They share one.

**Cost.** A stopping edge's writes wait for a hung heir until `drain_timeout` cuts them, as in 0.4.0.

**Test.** The command's `take_over::hangs::an_old_edge_that_is_stopping_spares_a_paused_heir`.
