# F210: A quoted key during the first `spread` made keys need two shards for ever

The second operator tester found it. Eight retentions after the spread, new bare keys of a healthy shard got 503 while
another was down.

**Cause.** Any claim in quotes made `spread` record that other spellings might be settled at any later time.

**Fix.** Only a claim of 0.1.0 counts. Later releases claim the bare key too, so their other spelling need never be looked
for. Running `spread` again mends a ledger that is in this state.

**Cost.** None.

**Test.** `moves::a_quoted_key_that_is_claimed_during_a_spread_ties_no_shards_together_for_good`.
