# F1054: A reload kept the old `PGPASSWORD`

The outside test of reloads and take-overs found it. The reload reported success, and payments stopped at the ledger's next restart.

**Cause.** Only `LARKWIRE_*` and `RUST_LOG` were compared.

**Fix.** Every variable that the edge or its libraries read is compared, and the hard limit on open files. Comparing all variables would make every reload a take-over, since systemd sets some anew for each command.

**Cost.** None.

**Test.** The command's `take_over::reloads::a_variable_that_the_edge_reads_is_one_of_its_settings`, which failed before.
