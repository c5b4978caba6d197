# F1181: The announcement of 0.4.0's program stopped handles on every shard

The outside test of upgrades and operators' commands found it. After `identity --change --shard 1`, none of 12 new handles paid.

**Cause.** That program dates no term. So the witness stood, and the edge declared a second loss, which nobody had announced.

**Fix.** A charter of 0.4.0 is known by its missing last field. If it is later than the witness, and its loss is still open, it ends the witness.

**Test.** `take_over::ledgers::a_loss_that_0_4_0_has_announced_is_not_declared_again`.

**Cost.** None. An edge that ran through the restore, or first starts after that program's `--accept-loss`, still raises the alarm: nothing dates that program's announcement, so it looks like one in an old backup.
