# Three shards on three machines: gaps, waits and size

[ledger-shards](ledger-shards.md) has the map and the steering. This is about running them. The aims were at most 1.5 s with no new payment
when any one machine fails, and 15 ms added at p99 for 10,000 payments a second from 400 edges. **The first is met and the second is missed.**

## The layout

| Layout | Finding |
| --- | --- |
| A Patroni cluster of three machines for each shard | Nine machines, six of them idle. Across three zones, failovers still gather the primaries in one |
| Three machines, each with a member of every shard (kept) | After two failovers one machine can lead every shard, and its loss stops all payments |
| The same, with one member of each shard barred from leading | A commit that only that member acknowledged leaves nobody fit to lead |

So a preferred member takes the lead back, 10 s after it has caught up. That switchover stops its shard for about 4 s, which steering hides as it hides a failure.

While a shard has no primary, 400 edges would each log in at two standbys every second, on machines that lead the other shards. They now keep those logins and poll,
since a session outlasts a promotion. A silent server also used to hold each round of the search for its whole 5 s. Replacing a paused or cut-off primary took 23 to 28 s
before and 23 s after, but Patroni's version and loop changed too, so that gain is not this change's alone.

The limit on a claim is short only where a key can be drawn again. On one store it would only turn a slow commit into a 503.

## Is the gatherer still needed?

The guess was no: one primary had added 12 ms at p99 at 5,000 payments a second, and a shard gets 3,300. **It stays.** All rows are 10,000 payments a second,
one run of 15 or 20 s unless two figures are given, in ms.

| Where | Payers | Shards | Gatherers | Added p50 | Added p99 | PostgreSQL's cores |
| --- | --- | --- | --- | --- | --- | --- |
| Three 8-core machines, tunnelled network | 400 for each shard, ledger work only | 3 | no | 33, 32 | 251, 233 | |
| | | 3 | yes | 24, 25 | 63, 80 | |
| | | 1 | yes | 32 | 128 | |
| The same, payers on four more machines | 400 whole edges | 3 | no | 98 to 115 | 270 to 374 | 13.5 |
| | | 3 | yes | 47 to 57 | 53 to 90 | 5.0, and 1.5 for the gatherers |
| The same with no standbys | 400, ledger work only | 3 | yes | 11 to 14 | 22 to 25 | 4.8, and 2.2 |
| One 32-core machine | 400, ledger work only | 3 | yes | 11 | 85, and 24 to 33 in the last three 5 s windows | 5.8, and 2.5 |

Sharding divides commits among servers but makes none cheaper, and with a member of every shard on each machine it adds no cores. Each edge's batches get emptier still.

On the separate machines most of the wait was in `SyncRep`, with the gatherers' lanes mostly taken: the network is a tunnel in user space whose round trip
is 3 ms when idle, and a payment crosses it four times. Without standbys the same machines still added 22 ms. On the one machine the host held back 1 to 5 cores,
and 400 whole edges with their phones overloaded it: requests with no key took seconds too. So neither rig can show 15 ms, and whether a real network does is open.

Not tried: one call of `larkwire.apply` for a whole transaction, with set-based statements. A payment costs PostgreSQL 0.5 ms, so that could save cores, but not round trips.

## What the rig allows

Later runs of 400 whole edges, 12 s each unless on four machines, on 8-core machines 3 ms apart. Ranges are over the payers' machines, in ms. Nothing here was kept.

| Payments a second | Payers' machines | Gatherers | Added p50 | Added p99 | Commits a second, each shard |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 4 | as shipped | 23 to 46 | 23 to 69 | 780 to 1,220 |
| 10,000, three runs | 8 | as shipped | 31 to 35, 27 to 36, 25 to 28 | 77 to 84, 57 to 64, 57 to 62 | 850 in the first |
| 10,000, no expiry | 8 | 24 connections, transactions 2.5 ms apart | 29, 31 | 68, 71 | 330 |
| 1,000, no expiry | 8 | as shipped | 15, 16 | 29, 30 | 640 |
| 10,000, 0.1.0 on one shard | 8 | as shipped | 84, 85 | 168, 170 | 710 |

- **Four machines of payers were too few.** They were over 80% busy, and requests with no key had a p99 of up to 539 ms, so "added" was mostly noise. On eight those take 3 to 18 ms.
- **Fewer, larger transactions gain nothing.** The guess was that the tunnel's packets for each commit were the limit. With 330 in place of 850 the connections left `SyncRep`, and spent the time running their batch instead.
- **At a tenth of the rate the ledger still adds 30 ms at p99**, and 15 at the median: four crossings of the tunnel and four syncs. So no change to the SQL or the gatherer can show 15 ms here.
  Only dropping one of the two commits could, and each keeps a promise: the first that a payment runs once, the second that every answer agrees.

## 100 million keys

The machines' disks could not hold three replicas, so each ran one unreplicated shard, with 4 GB of `shared_buffers`. No keys expired during these runs.

| Keys | Added p50 | Added p99 | PostgreSQL's CPU a payment | WAL a payment |
| --- | --- | --- | --- | --- |
| 0.8 million | 11 to 14 | 22 to 25 | 0.48 ms | 1.4 KB |
| 101 million | 12 to 21 | 30 to 46 | 0.51 ms | 3.2 KB |

Ranges are over four machines of payers. Both runs began just after a checkpoint, so the extra WAL is the first copy of each index page.
The index was built after the rows at a fill of 70%, which gave 41 bytes a key where random insertion had given 42.

A wrong start: the first sharded runs expired nothing. A store ticks once before it becomes a shard, and then keeps keys ten minutes longer. Looking into that showed that any edge
that had just started could move a shard's horizon ten minutes too far, which is mended.
