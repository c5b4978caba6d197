# F483: A restore in place forgot that its shard's time had no end

The tester of the operator's fixes found what F431 and F432 left. Of three shards, the first was replaced and backed up. The second was replaced, which made both times endless.
A restore of the first in place brought back its finite time, and 8 keys of an edge that was cut off ran again.

**Cause.** The second replacement changes the first shard's date and not its offset, so the backup did not look older than the map.

**Fix.** While any shard's time has no end, `--old-stores-stopped` has no effect with `--change`, and the time is worked out anew.

**Cost.** A restore in place then needs a second command, even for a shard that was never replaced.

**Test.** `replacements::*::nor_does_one_from_before_a_time_lost_its_end`.
