# F946: `show` vouched for keys that the edges had lost

The outside test of operators' tools found it. After a shard's restore, 10 of 30 keys that `show` called stored were charged again.

**Cause.** Commands read every shard, and so counted the rows that `spread` leaves behind.

**Fix.** They read only the shards that hold a key's slot. `identity --change` also removes the claims that a backup brings back to a slot's former shard, which the gauge of doubts would count for ever.

**Test.** `readings::only_the_shards_that_hold_a_key_speak_for_it`.

**Cost.** None. The rows that were left behind are not copied home again.
