# F147: A node whose rewind was cut short never joined

The disks tester found it, with a crash and with a full disk.

**Cause.** A half-rewound folder cannot be used or rewound again, and nothing replaced it.

**Fix.** The folder is marked for as long as `pg_rewind` runs. A marked folder is emptied and never started, so Patroni takes a copy. The mark is a FIFO, since `pg_rewind`
deletes any file that its source lacks. A rewind that fails before its first write, with its source gone, leaves the data as it was.

A fault aimed at the next step showed another way to hang. A rewound node starts only once it has streamed what its source then had. If the source died
and a lagging standby took the key, the election waited for that node for ever, with all three up. While a member is starting, the key now goes to whichever node holds more.

**Cost.** Such a node takes a whole copy.

**Test.** `rejoining::a_node_that_dies_while_it_is_rewound_takes_a_copy` and `a_node_whose_source_dies_just_after_its_rewind_holds_up_no_election`.
