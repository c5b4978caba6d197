# F153: The map's horizon voided the refusal of lost keys

The disks tester found it. After a restore from long before the last `spread`, lost keys ran at once.

**Cause.** A loss is dated by the backup's clock, and was compared with the map's horizon, which was later.

**Fix.** Only the shard's own horizon ends a loss. Edges of 0.2.0 keep the old comparison.

**Cost.** None.

**Test.** `aging::a_backup_from_long_before_a_spread_refuses_lost_keys`.
