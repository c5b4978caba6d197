# F975: A restored ledger ran lost payments again if an edge started before `identity --change`

The outside test of double payments found it. After the manual's three kinds of restore, 8 of 9 payments ran again.

**Cause.** Only a running edge knew its last confirmed batch.

**Fix.** That batch is kept as a [witness](../kept-witness.md). An edge that starts reads the old run's row, and declares a loss if it is behind.

**Cost.** One unsynced write for each batch, and two more commits at a start.

**Test.** `witnesses::*::a_restore_while_the_edge_is_stopped_runs_nothing_again`. The simulation finds a double run without the safeguard `KeptWitness`.
