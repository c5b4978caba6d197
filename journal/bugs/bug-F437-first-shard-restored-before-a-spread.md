# F437: The first shard, restored between `join` and `spread`, allowed for no old store

The operator tester found it. `--accept-loss` succeeded at once, an edge with the short list paid on at the old store, and 20 of 20 retries ran again.

**Cause.** A restore counted as the whole ledger's if its shards had all the slots.

**Fix.** It does only if it names every shard.

**Cost.** Such a restore needs the operator's word on the old store, as any other shard's does.

**Test.** `replacements::*::so_does_that_of_the_first_shard_before_a_spread`.
