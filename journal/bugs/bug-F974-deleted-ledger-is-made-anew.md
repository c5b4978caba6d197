# F974: A deleted SQLite ledger was made anew, and its keys ran again

The outside test of double payments found it. The edge advised a restart, and after that paid both undated keys again.

**Cause.** The edge knew of the loss, and kept nothing.

**Fix.** An edge makes no ledger at a location that it has a [witness](../kept-witness.md) of, and pays at no other ledger there. It serves all else, and looks again twice a second, so a volume that is mounted late needs no restart.

**Cost.** To start afresh at one location takes `ledger witness --discard` on each machine, even after `ledger init`.

**Test.** `witnesses::a_deleted_file_is_made_anew_only_once_its_witness_is_discarded`.
