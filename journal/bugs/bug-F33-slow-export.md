# F33: `reconcile` failed if the records took 30 s to read

The operator tester found it, with a slow query in a pipe and a ledger on PostgreSQL. Nothing was settled.

**Cause.** An operator's connection had the edges' idle limit of 30 s, but no heartbeat.

**Fix.** Only edges keep that limit. Each write names its claim, so a claim that changed during the wait is left alone.

**Cost.** A forgotten command holds a connection.

**Test.** `restores::an_operators_connections_outlast_a_long_wait`.
