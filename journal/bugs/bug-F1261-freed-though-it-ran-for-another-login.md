# F1261: After a restore, `reconcile` freed a handle that had paid under another login

The outside test of the ledger found it. Back under its first login, the handle was charged again.

**Cause.** Once a record named the doubt's own user, those of other users counted for nothing. The restore had lost the row that tied the handle to its run. The manual's export also hid other users' rows.

**Fix.** A doubt stays if its key may have run for another user of the host, and the ledger does not hold that. The manual exports every user's rows.

**Test.** `freeing::a_key_is_not_freed_if_the_ledger_lacks_its_run_for_another_user`.

**Cost.** One read for each such record.

**Left.** Any row of that user passes for the lost run, also one of a later payment. That was [F1561](bug-F1561-later-run-hides-a-lost-one.md).
