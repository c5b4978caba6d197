# F207: The gauge of doubts vanished while commits were slow

The second operator tester found it. With commits of 1.2 s, `larkwire_payments_in_doubt` was missing, so no alert fired.

**Cause.** A scrape dropped the count after 1 s, or if any shard was down.

**Fix.** The count goes on in the background, and a scrape reports the last one that ended. It covers the shards that answer, and is missing only if none does, or before
the first count has ended.

**Cost.** It can be one scrape old.

**Test.** `counts::a_slow_count_gives_the_one_before`. Without the fix it failed on two of its three stores. Also
`a_shard_that_is_down_hides_no_doubt_of_the_others`, which fails when one shard's error drops the count.
