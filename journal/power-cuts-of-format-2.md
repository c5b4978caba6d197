# Power cuts, with format 2 and the new guard

## The question

Does a real power cut lose a confirmed payment, or keep a shard from coming back? Killing a process on one machine leaves its unsynced writes in the page cache, so no run there can
find a missing sync. The last such test ([losing a zone](losing-a-zone.md#power-cuts)) found two, and the guard and the ledger's format have both been rewritten since.

The smallest cluster for it has five machines: three ledger nodes, one for the edges, and one that keeps the backend and the phones' record and never fails.

## The run

One run of c7c48203, a debug build, on machines of two cores, with an MTU of 1,500. Two edges used three replicated shards, and two shared a SQLite file. For 270 s, `larkwire fleet --audit`
sent 400 and 200 payments a second with the app's own keys, and then sent each again. `larkwire check` judged the histories.

| Power cut | Every shard paid again after, s |
| --- | --- |
| All three ledger nodes for 3 s, 40 s after they were made | 14 |
| One node for 15 s | 5 |
| One for 10 s, and a second in the midst of that failover, for 9 s | 24 |
| The edges' machine for 3 s | |
| The ledger for 6 s and the edges for 4 s, together | 17 |

| Payments | Sent | Answered | Ran twice | Confirmed and not replayed | Unknown | Refused, and did not run |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 108,470 | 102,792 | 0 | 0 | 18 | 5,660 |
| SQLite | 53,840 | 53,838 | 0 | 0 | 2 | 0 |

No rule was broken, and every node rejoined by itself. The machines drop whole unsynced writes, and tear no block. Any sync there saves all creations and renames, so a missing sync of a folder could not show.
