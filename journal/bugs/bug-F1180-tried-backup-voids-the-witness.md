# F1180: A backup that was once tried out voided every witness

The outside test of upgrades and operators' commands found it. The backup had got a new identity in a drill. Restored later, it ran a lost key again.

**Cause.** An announcement ended each witness with an older charter, even of commits from after it.

**Fix.** An accepted loss ends only the witnesses whose last commit came before its announcement or acceptance. An open one also ends later ones, since edges go on reaching a replaced store until they restart.

**Test.** `witnesses::a_backup_that_was_tried_out_excuses_no_later_commit`. `a_replaced_store_that_an_edge_went_on_reaching_raises_no_alarm` guards the other side.

**Cost.** A machine that reached the former store after the loss was accepted raises an alarm. So can a restored server whose clock is behind.
