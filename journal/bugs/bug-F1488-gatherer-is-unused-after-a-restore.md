# F1488: A gatherer that outlasted a restore was no longer used

The outside test of F1166's fix found it. Edges went straight to the primary, and nothing was logged. 0.4.0 does so too.

**Cause.** A gatherer listed itself only when it connected. A restore empties the list, and leaves connections open.

**Fix.** The connection that wrote the row looks for it at each keep-alive. If it is gone, the gatherer logs that and connects again.

**Test.** `gatherer::a_gatherer_that_outlasts_a_restore_is_used_again`.

**Cost.** One small query every 2 s for each gatherer.
