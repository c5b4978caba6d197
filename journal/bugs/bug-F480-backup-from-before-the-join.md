# F480: A backup from before the join ended a replacement's refusal

The tester of the operator's fixes found this hole in F432's fix. Shard 0 was replaced while an edge was cut off with its old store, and was then restored
in place from a backup of the lone store. `--accept-loss` succeeded at once, and 4 of that edge's 4 keys ran again.

**Cause.** A backup was compared with the map by its own map's offset, and one with no map counted as having forgotten nothing.

**Fix.** The first shard joins with offset 0, so such a backup is compared by that. A later shard with no map always counts as having forgotten.

**Cost.** An empty store that is given as a later shard's backup needs a second command.

**Test.** `replacements::*::nor_does_one_from_a_backup_that_is_older_than_the_join`.
