# F282: A restore with edges up took the retention back

The second operator tester found it. After a SQLite restore, an edge with a short `key_retention` expired a new payment, which ran again.

**Cause.** An edge recorded its retention only when it connected, and a restore need not break a connection.

**Fix.** It records it again whenever the store's identity changes, as it does after any rollback. PostgreSQL had the same mistake for a restore that is
quicker than the edges' lock timeout.

**Cost.** On PostgreSQL, one more short connection from each edge after a change of identity.

**Test.** `after_restores::an_edge_that_stays_up_puts_its_retention_on_record_again`.
