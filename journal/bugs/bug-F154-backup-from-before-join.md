# F154: Shard 0, restored from before `join`, had no way back in

The disks tester found it. Every command refused it once its identity had changed. A plain `join` before that took it back
with no loss recorded.

**Cause.** A store with no map was taken back only under the identity that the map had, as if a join had been cut short.

**Fix.** `identity --change --shard 0` takes such a store back, and records the loss. `join` resumes only for a shard with no
slots, and otherwise names that command. `--shard` is refused where no listed store has a map.

**Cost.** None.

**Test.** `restores::a_backup_from_before_the_join_comes_back_only_with_its_loss`.
