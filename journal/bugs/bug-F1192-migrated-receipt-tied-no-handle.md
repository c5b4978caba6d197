# F1192: a handle that got a migrated payment's receipt ran again under another login

The outside test of the ledger's fixes found it.

**Cause.** An old row answers before the key's address is read, and lies where no note leads.

**Fix.** Such an answer leaves a note that binds by itself.

**Cost.** If an old doubt is freed, a handle that met it still runs only for that user.

**Test.** `migration::a_handle_that_has_got_an_old_rows_receipt_runs_for_no_other_user`. An earlier form of it, which counted notes, was seen to fail.
