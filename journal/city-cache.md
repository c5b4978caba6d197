# A city's cache

## The problem

Ten cold edges of one city sent 42% of their tile requests to the origin, where one cache would send 21%. Each held the same
popular tiles, so the city had a tenth of the cache that it paid for.

## Nothing outlives its purge

An owner may be behind on the purge list, and knows nothing of a write or a purge at the edge that asks.

| Design | Why not |
| --- | --- |
| Share only while both have the same list | With purges every second, they never have |
| The owner must have reached the asker's number | Says nothing of writes, purges at one edge, or a line that was corrected |
| After a local change, ask the origin for a while | The owner may hold the old tile for a year, so no while is long enough |
| **The asker says how long ago the name last changed, and takes only what was fetched since** | Chosen. One rule for all of these, with durations and no shared clock |

An edge's start counts as a change of everything, since it cannot know what it had purged. So after a crash, what that edge
asks for is fetched once more, though its neighbours hold it. The alternative was to narrow the promise, and a restart may cost
time but never a right answer. A take-over hands the changes on, so a release costs nothing.

## A loan is whole or nothing

Forwarding the request as to a backend would stream, but an owner that froze in mid-body would fail the client, and the
owner's guards and steps would run a second time. So the owner sends a stored entry, in the take-over's record, and the asker
can turn to the origin at any moment. The response's head is the acceptance, and a byte every 100 ms shows that the owner
still waits for the origin. That needs no 1xx, which the pools' HTTP/2 does not carry.

Neighbours' requests wait only for fetches from the origin. Otherwise two edges whose directories differ could wait for each other.

An owner may have sent a read to the origin and lent nothing. The asker then may no longer say "not processed", so the owner says
when it has surely sent nothing.

## Knowing each other

Accepting any certificate and signing each message would leave clients' credentials open to a machine in between. Trusting
the edge's own certificate fails during a renewal. An Ed25519 key that is drawn from the fleet's secret gives every edge the
same certificate for a name under `.invalid`, and the pools' TLS then works as it is.

## Beside a shield

A shield is one more edge before the origin, with the same memory as the others. It needs no code, only a pool with `h2://`
to it, which `bench/scale/city.py shield` sets up. Each row is one run of whole trips on `city`, over a map of 1.6 GB. The
designs of one run shared eight to ten cores.

| Run | Design | Fetches over distinct | Hits in the last third | Edges' µs an answer | kB a tile between edges | Tiles' p50/p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 GiB each, 600 phones | Apart | 1.77 | 42.0% | 642 | 0 | 949/2,977 |
| | Shield | 1.00 | 75.6% | 833 | 35.3 | 948/2,980 |
| | Shared, as first written | 1.00 | 75.6% | 1,001 | 36.9 | 951/2,984 |
| 32 MiB each, 800 phones | Apart | 2.74 | 32.7% | 567 | 0 | 1,058/3,599 |
| | Shield | 2.43 | 39.8% | 768 | 35.5 | 1,074/3,544 |
| | Shared, as first written | 2.77 | 29.6% | 907 | 6.6 | 1,106/3,814 |
| | One cache of ten times the size | 1.59 | 63.6% | 312 | 0 | 1,025/3,451 |
| 32 MiB each, 600 phones, debug build | **Shared** | 1.53 | 56.4% | 1,394 | 39.4 | 941/2,957 |
| | One cache of ten times the size | 1.41 | 61.0% | 488 | 0 | 953/2,980 |

With little memory, the first sharing was worse than none. A loan was charged to the store's own room until its slow phone had
read it. That filled the eighth of the budget that is kept for arriving bodies, so fetches stored nothing and marked their tiles
as not worth sharing. Loans now have a room of their own. The simulation had passed all along, since every answer was right.

Where one edge can hold the whole map, a shield does as well for less CPU. Sharing wins where it cannot, since a shield adds
only its own memory. And all misses pass through a shield: on a machine with far too little CPU, it failed 818 to 6,360 tiles
in each of three runs. Sharing failed 0 and 4 in the two that ended, and asked the origin 1.2 to 1.3 times for each tile instead.

## What is left

- Hits are 4.6 points short of one large cache. Copies take a tenth of the memory, and neither that share nor the rule of two
  asks has been tuned.
- With no link, losing an owner adds 80 to 120 ms to tiles' p99 for some seconds. A killed owner should cost less than a frozen
  one and cost more, and the cause was not found.
- The edges were lightly loaded. No figure has been repeated, and only the last run has the loans' own room.
