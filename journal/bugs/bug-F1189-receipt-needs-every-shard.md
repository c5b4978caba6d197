# F1189: A paid handle from before a spread needed every earlier shard

The outside test of the ledger's latest fixes found it. With one shard down, 9 of 18 handles on sound shards got no receipt.

**Cause.** Since F1183, all shards judged such a reading before the key was read.

**Fix.** The key is read first, as if the reading had failed. The other shards are asked only if the answer depends on it.

**Test.** `witnesses::a_handle_from_before_a_spread_gets_its_receipt_while_another_shard_is_down`.

**Cost.** Two more reads for such a handle if it is unpaid. That one still needs the other shards.
