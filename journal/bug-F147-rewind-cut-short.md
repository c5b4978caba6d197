# F147: A node whose rewind was cut short never joined

The disks tester found it, with a crash and with a full disk.

**Cause.** A half-rewound folder cannot be used or rewound again, and nothing replaced it.

**Fix.** The folder is marked for as long as `pg_rewind` runs. A marked folder is emptied and never started, so Patroni takes a copy. The mark is a FIFO, since `pg_rewind`
deletes any file that its source lacks. A rewind that fails before its first write, with its source gone, leaves the data as it was.

**Cost.** Such a node takes a whole copy.

**Test.** `rejoining::a_node_that_dies_while_it_is_rewound_takes_a_copy`.
