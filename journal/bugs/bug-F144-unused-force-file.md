# F144: An unused `larkwire.force` waived a later proof

The disks tester found it. The file stayed after an election that did not need it. Later that node led with an old disk, and over 50 payments ran again.

**Cause.** The file named no election, and only its use removed it.

**Fix.** The hook deletes any such file when an election begins, and logs that. Only one created while it waits counts.

**Cost.** A file that is created too early has to be created again.

**Test.** `elections::a_force_file_from_before_an_election_waives_nothing`.
