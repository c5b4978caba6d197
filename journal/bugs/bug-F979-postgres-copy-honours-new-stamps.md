# F979: A PostgreSQL copy honoured stamps from after it was made

The outside test of double payments found it. While edges were changed over to a dump one by one, a single call paid at both.

**Cause.** A stamp names only the identity, which a copy shares.

**Fix.** A *reading* travels beside each stamp: the edge's run and last confirmed batch at each shard. The key's shard must have that batch. To put a run into the stamp, as SQLite does,
would have made edges of 0.4.0 refuse it. One time for all shards would not do either, since their clocks drift apart for good in any outage.

**Cost.** About 22 bytes for each shard, in SETTINGS, in each payment and in a stored handle, which 0.4.0 then cannot read. Another edge's reading takes one more trip to the store.
Phones and edges of 0.4.0 have no readings, and are as exposed as before.

**Test.** `take_over::copies::a_dump_runs_no_payment_that_began_after_it`, and `copies::*::a_copy_refuses_a_stamp_from_after_it_was_made`.
