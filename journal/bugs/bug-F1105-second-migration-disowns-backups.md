# F1105: A second migration disowned the backups from after the first

A later outside test of operators' tools found it.

**Cause.** Each migration drew a new name for the ledger.

**Fix.** On PostgreSQL it keeps the name that it had in format 1.

**Test.** `migration::two_migrations_of_one_ledger_take_each_others_backups`.

**Cost.** None. A name that 0.4.0 drew cannot be found again, so restore such a backup before migrating.
