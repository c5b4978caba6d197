# F1183: A copy that was spread honoured later handles

The outside test of upgrades and operators' commands found it. Of 16 payments, 5 ran again.

**Cause.** Only the key's present shard judged a reading, and it passed one that said nothing of that shard.

**Fix.** Such a reading is judged by every shard that it names. A reading says nothing of a shard that has no slots yet.

**Test.** `witnesses::a_copy_that_is_spread_honours_no_later_reading`.

**Cost.** An unpaid handle from before its key's shard had slots, or from while that was out of reach, needs the other shards to be up.
