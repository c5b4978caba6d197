# F401: `--old-stores-stopped` for one shard speaks for all

The tester of the operator's fixes found it in F24's fix. Shard 1 was replaced while an edge was cut off with its old store, and shard 0 was then restored in place, with
`--change --shard 0 --old-stores-stopped`. All 10 keys that the cut-off edge charged ran again.

**Cause.** The flag ended every shard's time, whatever `--shard` said.

**Fix.** With `--shard` it ends only those shards' time, and the command still warns of the others.

**Cost.** None seen.

**Test.** `stores::the_word_on_one_shards_old_store_says_nothing_of_anothers`, in the CLI's suite.
