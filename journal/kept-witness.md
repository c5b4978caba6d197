# What an edge has seen committed outlives it

A ledger that was restored, deleted, moved without its log or swapped in a take-over paid again (F974 to F978). In the same tests, an edge that stayed up
noticed every restore, by its run's last confirmed batch. So the fact existed, and died with its process.

| Option | Why not |
| --- | --- |
| The store knows its place: table OIDs, `system_identifier`, SQLite's `schema_version` | A base backup or a snapshot changes none. Sound moves change them, and each false alarm stops third parties' payments. |
| A flag in the file says that it has a log | It covers one bug, and a crash after a checkpoint sets it off. |
| Resume the old run, so that the store's own check applies | A dead edge's claims would look alive, and two edges could share one fence. |
| Write the witness once a second | A kill loses the payments of that second, which are the ones that get retried. |
| **Write it with each batch, unsynced, and read the old run at a start** | Chosen. A file can only be behind the store, so no crash makes it raise an alarm. |

Only the last was built.

## The rules

Each process has a locked file for each shard, since a machine's edges share the folder. An edge that has passed its check syncs its own file once, and removes
those of ended processes at that location. Files of other locations stay, so that nothing makes a new ledger where one was moved away.

Three first versions were wrong, as we found by reasoning before they ran:

- **"A later charter ends a witness."** Any command on a backup writes a later charter. So a witness lists the identities that its machine has seen, and only a seat with another one ends it.
- **"Any missing witness of this ledger is a loss."** An edge that had once been started on a backup would come back and declare a loss on the live store, which is
  [F312](bugs/bug-F312-backup-shuts-out-the-live-shard.md) again. A witness of another location and another identity now declares nothing. It is ignored if that copy still
  refused undated keys, and otherwise stops only this machine.
- **"Keep asking the wrong store."** When the right one came back, it would have lacked those very batches. A session forgets them after each refusal.

An heir asks for the offer before it opens the ledger. Otherwise it would write a witness of the copy that it is about to refuse.

An outside test then broke two of those repairs (F1135 to F1137, F1140). A witness of another location now never declares a loss, and only a dated announcement ends a witness.

## Reading a run on PostgreSQL

The stored function is part of the format, and reads no run. A plain query follows the commit instead. Gatherers need a new operation for that, so both ends now
offer two protocols. An edge that needs it from a gatherer of 0.4.0 connects directly for a few seconds.

## Cost

A payment has two batches, which it shares with all others of its edge and shard at that moment. Each adds one `pwrite` of about 160 bytes. Timed alone, 5,000 times
at 1 ms apart on a busy 32-core machine, that took 9 µs at the median, 26 at the p99 and 457 at most. So a payment costs about 18 µs at most at the median. It was not timed end to end.
A start takes two more commits and one sync. A local disk that hangs can now stall an edge's payments on PostgreSQL too.

## What is left

- A rollback that no surviving witness saw. The whole world is then as it was. An edge with no witness also pays until one with a witness has started.
- An undated key at a live copy on another machine.

Each has a test in `witnesses` that is expected to fail.
