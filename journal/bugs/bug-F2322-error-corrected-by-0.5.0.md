# F2322: an error that 0.5.0's command had freed came back with a restore

A review of format 3 found it.

**Cause.** After a restore, an edge distrusts a stored error only if 0.5.0 wrote it, since later errors are final. But until the migration the command of 0.5.0 still runs, and it could free an error that a new edge had stored. The retry paid, and the backup brought the decline back.

| Option | |
| --- | --- |
| Mark what is written on format 2, and distrust that too | Such errors would be lost with every restore, and the writer would have to know the format of each commit. |
| **Write every error as one that 0.5.0's operator has confirmed** | Chosen. 0.5.0 then refuses to change it, so "an error is final" holds from the first new edge on. |

**Cost.** `ledger show` of 0.5.0 says that an operator settled such an error. Today's command tells the two apart.

**Test.** `the_command_of_0_5_0_cannot_correct_an_error_that_this_release_stored` runs the released program, and failed before.
