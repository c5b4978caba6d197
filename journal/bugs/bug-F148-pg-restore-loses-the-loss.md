# F148: An edge that stayed up through `pg_restore` ran lost keys again

The disks tester found it. The edge logged that lost keys were refused, and 20 of 20 retries were charged again.

**Cause.** It changed the identity while indexes were being built. A trigger notes the loss, and triggers are restored last.

**Fix.** Every batch fails unless the ledger's triggers are there. A check when connecting would not do, since an idle
connection can outlast the dropping and making of the tables.

**Cost.** One look-up in `pg_trigger` for each batch, and for each operation through a gatherer. Not measured.

**Test.** `restores::a_ledger_that_pg_restore_has_not_finished_is_not_used`.
