# Format 3: a trigger shuts the former programs out, and the charter says when

This replaces the live drain of [the first migration](ledger-migration.md).

## The problem

Pins, claims that a backend settles and the list of former identities are safe only if no program of 0.5.0 can write. Those programs read the format's number only as they connect, and their batches may come through a gatherer. The migration also had to leave this release's edges paying, and take a time that does not depend on the ledger's size.

## The fence

| Option | Why not, or why |
| --- | --- |
| Raise the number alone | An open connection goes on paying. |
| Rename the tables or the function, as for format 1 | This release's edges would need two sets of statements, and a moment to switch. |
| Check the sender in the new function | A batch that has begun under the old function and waits for a lock still commits. |
| **A trigger on `runs`** | Chosen. Every batch writes its run there, on any route. A run's lowest 16 bits name its release. |

These were weighed by reading. The chosen one was tested beside the released 0.5.0 under load: on SQLite, on one PostgreSQL database, and on three with a gatherer of 0.5.0. On PostgreSQL the command is killed at each of its steps.

The new mark also makes 0.5.0 take this release's edges for ones that leave no notes. That is true, and keeps its `reconcile` on the safe side while both run. 0.4.0 drew those bits at random, so one of its runs in 65,536 passes the trigger until it next connects. A wider mark would have left too few random bits to keep runs apart.

## How an edge knows

The format is a field of the charter, written once every shard has its trigger. So it reaches edges as any other change does, and needs nothing in a batch's answer. A store gets such a charter only after its own upgrade, which also covers a shard that is restored from an earlier backup.

The charter records the latest of the shards' clocks after the last fence. Every stamp that a former program has met is no later than that, so no allowance for skew is needed.

A stamp counts whole seconds, and the clock stands still while no edge runs. After an offline migration the first new handles therefore passed for earlier ones, which a test of format 1 showed. The command now moves the clock into the next second, and never faster than real time.

## Records

Eleven fields had been read with "a default on any error", which also turned damage into a default. A field now has its default only if the record ends before it. A second tag with no optional fields would also catch a cut at exactly that place. It was not used, because 0.5.0 takes any other tag for format 1, and both releases share a ledger during the upgrade.

## What was dropped

- **The live drain of format 1** paused claims and copied SQLite shards three times, so that edges up to 0.3.0 could go on paying. The fence remains, so an edge that was left running is still shut out.
- **A setting that confirms a take-over** on a ledger with per-user hosts was built, and removed again. No edge of 0.5.0 can be taken over, so it could never have stopped anything.
- **The gatherer's former protocols.** A gatherer of 0.5.0 cannot read a pin, and an edge that kept returning to one would fail every batch that has one.
