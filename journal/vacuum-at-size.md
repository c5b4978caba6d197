# Expiry and vacuum at 20 and 30 million rows

## The problem

With 20 million results on a lone server, expiry had taken payments' p99 from 35 to 114 ms, and a vacuum to 397. The aim was twice the calm figure at most, on a replicated shard.

## The method

`bench/ledger/size.py` pays 3,333 times a second, a shard's share of the target, through a gatherer to three nodes. 250,000 rows fall due at once, and then a vacuum removes a twentieth of the table, soon after a checkpoint. Only the key index is in memory at the start.

- The indexes have their real size. So have the rows that are paid, expire and are vacuumed. The other rows have an empty record, since nothing reads them.
- The primary was on a disk that compilers shared, and the standbys were in memory. All of it ran on five cores, in a debug build.
- All traffic was capped at 2 Gbit/s, in place of the primary's network card. Without that, loopback carried up to 330 MB of WAL a second to each standby, and the vacuum at most doubled the p99.

## The cause

Keys are random, so a twentieth of them touch every page of their index. A vacuum rewrites all of those pages, and copies most into the WAL. The table had ten times PostgreSQL's usual cost limit, and commits waited in `SyncRep` behind that WAL.

Each row is one run, and the figures are payments' p99. The machine's other work moved the calm figure between runs, so compare within a row.

| Rows | Cost limit | Calm, ms | Expiry, ms | Vacuum, ms | The vacuum's seconds, and MB of WAL a second |
| --- | --- | --- | --- | --- | --- |
| 20 million | 2,000, as before | 35 | 41 | 174 | 10, 67 |
| 20 million | **200** | 67 | 50 | 68 | 36, 21 |
| 20 million | **200** | 24 | 39 | 38 | 35, 22 |
| 30 million | 2,000, as before | 33 | 38 | 4,029 | 11, 98 |
| 30 million | **200** | 34 | 47 | 39 | 54, 24 |

Expiry needed no change. A backlog of 250,000 rows cost at most 1.7 times the calm figure, and a day's steady expiry is an eighth as fast. No key in these runs was undated, so none was moved to the kept addresses.

The work for each payment does not grow with the table: a table that is twice as large is vacuumed half as often. It is about 8.5 cost units, by count of pages, and the limit gives 100,000 a second. So the pace should keep up with about 10,000 payments a second on a shard. That was not run for a day.

## Freezing

At 2,000 commits a second, a vacuum against wraparound comes about once a day, and freezes most rows before they expire. On a table of 300,000 real rows:

| `freeze_min_age` | WAL for each row at its first vacuum, bytes | At the vacuum against wraparound |
| --- | --- | --- |
| The default | 682 | 683 |
| **0** | 699 | 0 |

## Partitions

Partitions by time would drop old rows with no vacuum, and keep the index that takes inserts small. They were not built. PostgreSQL keeps a key unique only within a partition, so every claim would look in each of them, and pins would lose the conflict that decides between two users. Undated keys would still have to be moved row by row. One setting met the aim.

## A wrong guess

The first cold runs had a p99 of up to 2 s before expiry had begun, and the shared disk was suspected. The benchmark had deleted 800,000 rows without moving the ledger's `swept` mark, so one step of expiry read them all.
