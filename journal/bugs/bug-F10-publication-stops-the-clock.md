# F10: A publication stopped the ledger's clock

The specs tester found it. After `CREATE PUBLICATION ... FOR ALL TABLES` no key fell into doubt or expired, and no alert fired.

**Cause.** Three tables have no key, and PostgreSQL refuses to update such a table once it is published. Nothing watched the clock.

**Fix.** A new connection sets `REPLICA IDENTITY FULL` on those that are published. The failed tick itself causes that connection. Doing it on every upgraded ledger
would take an exclusive lock that most never need. A new gauge, `larkwire_ledger_clock_lag_seconds`, has an alert.

**Cost.** One batch fails when the publication is created.

**Test.** `streams::the_clock_runs_on_under_a_publication_of_all_tables`, and `a_clock_that_something_holds_up_is_reported` for the gauge.
