# F430: A ledger that was listed before another's shards ran its keys again

The operator tester found it in F201's fix. `join` was given a mistyped first location, and so set up a new ledger. Edges then listed the real first store with the
new shards, and charged 21 of 30 retries again. 0.2.0 answered 503.

**Cause.** Any store without a map counted as an empty one in a shard's place, and stopped only that place's keys. This one held keys of every slot.

**Fix.** A store that has keys, no map, and another identity than the map gives its place stops every payment. The tester added that `identity --change --shard 0`
then seated that store, and 19 of 30 ran again. The command now refuses it if the other stores were spread with no key, as after that typo. Beside a ledger that had keys, it still takes the operator's word.

**Cost.** So does a backup from before its shard joined, if its identity differs, until `identity --change --shard N`.

**Test.** `shards::a_ledger_that_is_listed_before_another_ledgers_shards_runs_none_of_its_keys_again`.

**Left.** Its tester showed that an edge which starts while that store is out of reach cannot see what it is, and the foreign shards are a majority: 14 of 20 retries ran again, as 9 did with 0.2.0.
That is open, with the case `operator/wrong-join-runs-keys-again-while-the-first-store-is-away.py`. No fix was tried.
