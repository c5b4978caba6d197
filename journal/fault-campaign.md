# A fault campaign with no hooks in the product

## The problem

A payment is exposed for about a millisecond at each of five steps between claim and answer. Random kills would need
thousands of tries to hit each step, and would not say which they had hit.

## Options

- **Failpoints in the edge** are exact, but then the binary under test is not the one that ships. Not built.
- **Network namespaces and packet filters** give real partitions, but need root for every fault, and do nothing for the
  steps. Real partitions were left to separate machines.
- **Holding the payment from outside** was chosen. A backend inside the campaign holds one request before or after its
  execution. SQLite's write lock, or a relay in front of PostgreSQL, holds the claim or the stored response. Dropping
  the edge's packets holds the answer. The edge is then killed or frozen at leisure.

The edges reach their backends directly. A relay there would accept connections for a dead backend, and turn payments
that provably never left into payments in doubt.

## Does it catch anything?

Four faults were put into the product, one at a time, under 14 faults and 10 phones. Each was caught both by a scene's
own check and by the histories.

| Fault put in | Rule broken | Violations |
| --- | --- | --- |
| The edge forwards a claim in doubt again | no key executed twice | 3 |
| The edge answers before the response is stored | stays replayable | 1 |
| The client reports every failure as not processed | not processed means not executed | 16 |
| The edge takes all callers for one | no response to another caller | 10 |

## Where the campaign itself was too gentle

- **It struck idle edges.** Phones do not return to an edge that they have left. Striking edges in turn, two freezes
  caught 5 requests between them. It now strikes the busiest edge.
- **Its backend was too quick.** With instant payments, 480 faults left only 17 of 288,000 payments in doubt: the load
  was hardly ever caught between claim and answer. With payments of 100 ms, 510 faults left 1,158 of 331,000, each
  accounted for, and again no rule broke.

## What it and the runs on separate machines found

- **Patroni 3.0.2 over etcd's v3 API.** After a paused primary, the new one looped on "synchronous replication key
  updated by someone else" and never named a standby again. The launcher moved to the v2 API for that version.
- **The v2 API trusts wall clocks.** On one machine only PostgreSQL's clock can be shifted, and all was well. With three
  machines' clocks 3 hours apart, the leader key expired as soon as it was written, 33 times over, and payments stayed
  down until the clocks were reset. Nothing ran twice. Patroni 4.1.6 on the v3 API passed the same plan of faults.
- **Power loss emptied the launcher's process files**, and it could not restart the nodes.
- **7,500 phones connecting at once crashed the edge**, in noq, on a pair of loss probes (fixed in `6015d1a`). With that
  edge dead, each phone then sent 470 kB of hellos in 25 s. Hellos are now replayed once a dial, and dials back off.
- **A first run on a stock controller failed the rolling restart**, with 74 failed requests. Tiles crawled, so they were
  still open when the drain's 30 s ran out. With our controller none fails.

## Timing faults that follow each other

Back to back, the p99 of safe requests caught by a killed or frozen edge was about 2.1 s in most campaigns and 5.8 s in
two of ten figures. A phone that has just moved is on the busiest edge, which is the next to be struck. Leaving such
requests out would drop the slowest on purpose, so both are reported: back to back, and with 5 s of rest, where the
p99 was 2.0 s. An edge that was cut off took longer to leave, [as its probes counted as answers](failover.md#an-edge-that-sends-but-cannot-hear).

Seed 3 on SQLite then gave a p99 of 13.5 s for a killed edge. We guessed at a back-off that outlived the outage before it, or at dialling
the dead edge first. It was neither: in virtual time a phone has its first answer 0.2-0.6 s after the edges return, and twelve faults
4 s apart leave every second's p99 under 2.3 s. So the campaign now logs which faults each slow request met. Two runs of that seed, on four
cores of a busy machine (2-3% of requests started late), both with the backlog [sent oldest first](failover.md#the-order-of-a-backlog):

| p99 of those caught, s | At 81a4e8e | At 8abc184 |
| --- | --- | --- |
| By a killed edge | 11.5 | 8.2 |
| By a frozen edge | 4.9 | 2.3 |
| By an edge cut off | 3.0 | 3.1 |
| All three, from when the fault struck | | 2.8 |
| Of those over 3 s, how many met a second fault | 558 of 613 | 329 of 369 |

Every wait of over 7 s also met the time with no edge left, which ends 5 to 6 s before that kill. In the first run those requests had waited up to 11.5 s
before the kill, and at most 2.6 s after it. In the second they were nearly all one phone's, which was still working off 250 tiles at about a third of its link's
rate; why its connection was that slow is not known. Others had sat at a frozen backend for up to 3.9 s, or were caught by two edges in turn. So
the aim of 3 s holds for one fault in virtual time. Here 40 to 55 waits of over 3 s met no second fault, and the aim is missed in this campaign's rows, which run from a request's start and stay as they were.
Sampling each phone [found no time lost in the move](failover.md#faults-that-follow-each-other).

## Losing a third of the edges

The first try, at 5,850 requests a second an edge, left the 11 survivors with 8,500 each to serve. Their 4-core
machines managed 4,700 to 7,400 while the phones moved. They shed tiles and stayed right, but interactive p99 rose to
4 to 6 s. At 3,270 beforehand nothing failed and p99 was 1.3 s. A fleet has to be sized for what is left.
