# F8: A node that died during a copy never joined

The ledger tester found it. Patroni logged `system ID is invalid` for ever.

**Cause.** A half-copied folder is neither empty nor valid to Patroni, which runs no hook in that state.

**Fix.** The copy is made in a hidden folder within, which Patroni takes for empty, and is moved up once it is whole.
At first a crash between the first four renames still needed an operator. Now one rename marks the copy as whole, and `PG_VERSION` moves first. Patroni runs `pg_controldata` on any
folder that has that file, and the hook in its place finishes the move. Emptying a folder ends in the same way.

The tester's case waited for `base` in the data folder, which now appears only at the end. Its adapted copy also looks in the hidden folder.

**Cost.** None seen.

**Test.** `rejoining::a_node_that_dies_while_it_takes_a_copy_takes_another` and `second_copies::an_empty_node_that_dies_while_it_puts_its_copy_in_place_joins`.
