# Format 2: one row for a key, and a charter for all that is declared

## The problem

Eleven open bugs of 0.3.0 ran a payment twice or gave it to the wrong caller, and each fix had added another. The ledger guessed what only
others know. It searched up to 32 addresses for who a user used to be, read serial numbers to tell a clone, asked the kernel whether an edge
had died, and timed how long a lost key might be retried. Triggers repeated its rules for the sake of older edges.

## The rules, and where they gave way

| Planned | Built | Why |
| --- | --- | --- |
| The ledger holds each host's scope | In the *charter*, beside the shard map. A store takes a claim only under the version that it has | A row for each host on one shard would stop a fresh edge while that shard is down. A row on every shard can end half per user and half shared. |
| Per user only before the host's first key | A shared host's first claim on a store notes the host. The command pauses the host, looks for notes, and then declares it | Looking first and writing after lets a key slip between. The notes move with slots, or a lost shard would take the only one along. |
| Undated keys are kept | 96 addresses to a row on PostgreSQL, split like a B-tree's leaves | See below. |
| Only an operator ends the refusals after a loss | The same word also says that former stores have stopped | That made needless the majority of shards that vouched for a store, the overlaps, and `--old-stores-stopped`. Until the word, an undated key can run only at the old store. |
| A SQLite stamp names a run | So it does, and a row of `runs` keeps the identity under which it began | Without that, the batch that notices a rollback would honour its own run's old stamps. |

**The charter travels in answers.** An edge used to read a new map over a new connection, and stopped paying unseen if it got none. Now a
batch says which version it knows, and the answer carries any other. The threads that read and mended maps are gone. So is the need to mend:
a shard keeps a slot until *its own* charter says otherwise, so a `spread` that dies between two shards closes nothing.

**Clocks need not agree.** A result is dated no earlier than its stamp, so a shard that is behind only keeps its keys for longer. That replaced offsets,
slack, pace, gains and the trigger that held the horizon back. A first version let a lagging shard leap to the others after five minutes. Reading an
old test showed the flaw: keys that it took while cut off would fall short of their retention. Now only `retention --shorten` closes the gap.

**One call for a gatherer's transaction.** It called `apply` once for each operation, and each call rewrote its sender's row. Now one call
takes all senders and all operations. This has not been timed.

**A claim costs about what it did.** PostgreSQL's CPU time for a claim and its result, each alone in its batch, in µs, on a busy machine:

| | 0.3.0 | Format 2 |
| --- | --- | --- |
| The SQL alone, under `pgbench` with no sync, four runs | 297, 230, 200, 210 | 277, 273, 170, 213, and undated 197, 240, 223, 297 |
| Through an edge, a drawn key, three runs | 1,007, 780, 927 | 1,207, 1,187, 1,087 |
| The same, an undated key | 1,773, 1,040, 1,100 | 700, 1,153, 1,240 |

The drawn keys were dearer in all three pairs, which the SQL alone does not explain. The noise is as large, so that needs a quiet machine.

## Kept addresses

| Form | Bytes an address |
| --- | --- |
| A row each, PostgreSQL | 84 |
| Arrays of up to 96, vacuumed after every 250 additions, at 500,000 | 26.0 |
| The same, filled at 45,000 a second, which outruns autovacuum: at 250,000 and at a million | 242 and 66, with the table steady at about 65 MB |
| The same, 25 s into the expiry of 500,000 old rows in the order of their addresses, before any vacuum | 1,540 |
| A row each, SQLite, at a million | 26.6 |

An addition takes about 22 µs and 1.4 KB of WAL, and leaves a dead row of that size. So the table also holds what one period of autovacuum leaves. A fixed number of buckets was not built: 2^20 would hold 36 KB each after a year at 100 a second, and
2^24 saves nothing below 10 million. Shortening the address to 12 bytes would save about a fifth, but a million users who each have the key `1`
need its whole second half. A claim for a dated key skips the table.

## The simulation

`src/model` runs the real library and SQLite's own batches in virtual time. Each of 20 safeguards can be taken out, and a test then has to find a
seed that fails. Eighteen were found at once, the last at seed 138. The other two were not found in hundreds of seeds:

- *The old shard lets go* needs an edge that is cut off from the first shard just as a spread dies. Aiming trouble at a spread's start found it at seed 676,
  and new payments at that moment at seed 179.
- *A slot takes its horizon along* was still missed, although the new shard was put out of reach. It showed at seed 23 once edges could raise the retention as the ledger
  grows. Why the outage alone did not show it is not known.

The simulation found no fault in the rules. One came from thinking about what it should do: the note of a host could be lost with a shard whose keys had moved on.
It does not run PostgreSQL's function or the migration, and it rolls no charter back unannounced, which is a fork.

## What is left

- **R39.** A process that is frozen inside a SQLite commit holds a lock that only the kernel can free. The cure is another process that commits for all, which is what PostgreSQL is.
- A handle that was made before a SQLite file was copied, and has not run, runs at each copy. 0.3.0 refused it if the file's birth time differed.
- A rollback that only an edge has noticed: see [F36](bugs/bug-F36-wrong-identity-in-an-outage.md).
