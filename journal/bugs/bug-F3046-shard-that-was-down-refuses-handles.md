# F3046: a shard that was once down refused sound handles

**Found by** the outside test of the design review's leads.

**How it showed.** One shard had been down for an hour. When the other went down and an edge restarted, every handle on the first got 412.

**Cause.** A shard's clock never makes up for an outage, and a stamp over an hour ahead of the clocks in reach counted as another ledger's.

**Fix.** With several shards, the bound follows the machines' time, which no shard's clock outruns. While a shard has not answered, it allows a day more. A result is still dated no earlier than its stamp.

**Cost.** A forged stamp can have a result kept for that much longer.

**Test.** `a_shard_that_is_behind_takes_the_stamps_of_one_that_is_out_of_reach` in `crates/ledger/tests/it/aging.rs`.
