# F413: After a ledger had grown, an earlier release's rows were missed under a former `user`

The last tester of the ledger's fixes found it in the fixes of F41 and F46. After an upgrade, a `spread` and a change of the claim, 5 of 12 retries ran again.

**Cause.** The extra reads were made only if an earlier release had used the key's own shard. `spread` copies its rows to shards that it never used.

**Fix.** They are made if it has used any shard.

**Cost.** Those reads on every shard of such a ledger. If every shard that it used is replaced, nothing shows that its rows remain on the others.

**Test.** `scope_changes::keys_that_0_1_0_ran_in_quotes_are_looked_for_on_shards_that_joined_later`.
