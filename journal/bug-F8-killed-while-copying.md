# F8: A node that died during a copy never joined

The ledger tester found it. Patroni logged `system ID is invalid` for ever.

**Cause.** A half-copied folder is neither empty nor valid to Patroni, which runs no hook in that state.

**Fix.** The copy is made in a hidden folder within, which Patroni takes for empty, and is moved up once it is whole. A mark covers the move.
A crash between its first four renames would still need an operator.

The tester's case waited for `base` in the data folder, which now appears only at the end. Its adapted copy also looks in the hidden folder.

**Cost.** None seen.

**Test.** `rejoining::a_node_that_dies_while_it_takes_a_copy_takes_another`.
