# F1486 (open)

Handles that were made after a PostgreSQL restore, and before its owner next connected, get 412. The outside test of F1166's fix found it.

**Cause.** The copy's runs are noted at the owner's first new connection, however late that is. That fix causes it, and stays, since F1166 charged twice. No fix has been tried.

**Test.** known-bugs/cases/twice/owners_first_command_ends_handles_of_a_moved_ledger.py.
