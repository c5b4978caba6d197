# F985: An edge paid under a Patroni that lacked the guard

The outside test of double runs found it. One old disk in a failover made 20 of 20 confirmed payments run again.

**Cause.** An edge checked that commits wait for a standby, and assumed that a failover picks the right one.

**Fix.** A server with standbys takes new claims only if the guard started it, or under `larkwire.safe_failovers`. Results are still stored and replayed.
Such a shard counts as unavailable, so new keys avoid it and an heir does not take over.

**Test.** `replication::without_the_guard_a_server_with_a_standby_takes_new_payments_only_on_its_operators_word`.

**Cost.** An upgrade step for every server with a standby and no guard, managed ones included. Each commit reads two more settings.
