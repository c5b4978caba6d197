# F987: A machine's shards overwrote one password file

The outside test of the cluster found it. With the manual's settings, three of six new standbys asked for a password without end.

**Cause.** Every Patroni wrote `~/pgpass`, which the hooks read. The test cluster set a file for each shard, and the manual did not.

**Fix.** No hook reads that file or prompts. Copies and rewinds take their password from the settings, and the bootstrap needs no login. The manual sets `pgpass`.
A set-up without it works, since Patroni writes the file again before it has a standby retry, so the guard warns and does not refuse it.

**Tests.** `shape::a_node_is_rewound_and_copied_although_another_shard_has_rewritten_its_password_file`, and `manual::three_shards_are_set_up_and_backed_up`.

**Cost.** None with the manual's settings. Without `pgpass`, standbys on one machine keep reloading, as before.

**Undone.** The guard was made to refuse to found or upgrade a shard without `pgpass`. But such a shard now works, and is set up as 0.4.0's manual says, so users gained nothing.
