# F32: `spread` never finished on a large ledger

The operator tester and the specs tester found it. With 3 million keys and three shards, every run ended with `connection
closed` after a minute.

**Cause.** Every connection asked the server to end it after 30 s of silence. That suits edges, which have a heartbeat, but a
command leaves one shard idle while it copies to another.

**Fix.** An operator's sessions have no such limit.

**Cost.** A command that is left paused holds a connection to each shard, with no transaction open.

**Test.** `restores::an_operators_connections_outlast_a_long_wait`.
