# Do 400 edges keep 10,000 payments a second while a zone goes?

## The question

No payment may be lost or run twice, and new payments with drawn keys may not stop for over 1.5 s. [The drill](drill.md#on-32-cores) cannot say: on 32 cores its 400 edges,
12,000 phones and ledger left room for a few hundred payments a second. One machine also cannot lose unsynced writes, and the ledger has changed since [the last power cuts](power-cuts-of-format-2.md).

The smallest cluster for it is one region: three ledger machines, and enough others for the edges and the phones. That is also the harder case.
One region's three shards take all the payments, and a zone is a third of all edges where it would be a ninth.

## The rig

`bench/zones/zones.py` ran one edge a machine and judged by its own rules. It now runs a fleet with a directory and gatherers, and gives `larkwire check` a conductor's history.
`bench/ledger/run.py` was not used, since it strikes no fault.

There were 400 edge processes in 40 cities, and 21,000 phones on `city`. Each paid every 2 s on average, and a twentieth chose their own keys. Backends took 100 ms, and recorded each execution where a power cut does not reach.
At the end every payment was sent again. The machines were AMD EPYC virtual machines on a tunnelled network with an MTU of 1,500 and a round trip of at least 2 ms. Their hosts took up to a third of some machines' time.

The first guess was nine four-core machines for the edges. With no fault they were 61 to 90% busy, and payments had a p99 of 1.1 s, so there was no room to lose a third. One machine of phones, half of whose time its host took, was dropped.
The runs had 18 for the edges, 11 of three cores for the phones, and three of eight for the ledger. It all took 59 core-hours.

| In the calm time, over four runs | Cores | With all else on their machines |
| --- | --- | --- |
| Edges, at 7.7 MiB each | 18.9 to 21.1 | 35 to 37 |
| Gatherers | 1.3 to 1.4 | 11.0 to 12.2 |
| Phones | 9.1 to 9.9 | 16.1 to 17.8 |

Drawn keys then took 267 to 276 ms at the median, and 370 to 462 at p99.

## The answer

Yes, over the 20 s of a loss, though not in every second. The 12 rules that apply held in every run. Runs 1 to 3 had 1,893,056, 2,100,166 and 2,100,179 payments.
Run 1 was of 49d4bf41, and the others had the fix of [F810](bugs/bug-F810-overtaken-batch-closes-other-links.md), which it found. A power cut followed a cut within 4 s, so that the machines stayed silent.

| Run and fault | 1: cut | 1: power | 2: power | 2: cut | 3: cut | 3: power |
| --- | --- | --- | --- | --- | --- | --- |
| Drawn keys paid a second, over the 20 s | 9,948 | 9,949 | 10,010 | 9,908 | 9,968 | 9,843 |
| The slowest second of the first 40 | 5,571 | 2,829 | 6,394 | 3,355 | 5,582 | 1,654 |
| A city's longest stop, ms | 1,021 | 1,244 | 1,027 | 1,426 | 764 | 1,428 |
| New drawn keys, p99 in ms | 1,537 | 1,452 | 875 | 1,167 | 688 | 1,532 |
| Those that took over 1.5 s | 3,529 | 7,291 | 276 | 3,151 | 275 | 6,911 |
| Of how many thousands | 317 | 825 | 660 | 616 | 590 | 617 |
| Own keys, p99 in s | 12.1 | 20.1 | 15.1 | 11.4 | 13.2 | 11.7 |
| Until the last surviving edge had every shard, s | 12 | 19 | 16 | 12 | 13 | 13 |
| Small reads at a lost edge, p99 in ms | 798 | 2,213 | 875 | 1,670 | 719 | 1,494 |
| Failed requests | 940 | 1,410 | 927 | 1,268 | 909 | 1,326 |
| Of those, unknown writes with no key | 530 | 803 | 516 | 792 | 516 | 755 |
| Left in doubt | 0 | 607 | 411 | 0 | 0 | 571 |
| Requests that the phones began late, % | 1.3 | 3.6 | 1.0 | 2.9 | 1.0 | 2.0 |

A fault counts until the last edge has a shard back, which is mostly after the lost node has taken the lead again. That was 32 to 148 s, so the p99s include calmer time, and those of a second fault also the replays.

In a fourth run all three ledger machines lost power for 3 s, about a minute after the ledger was made. Payments stopped for 16.7 s, and all 400 edges had every shard after 17.7.
All 1,156,864 payments were answered, ran once and were replayed. The slowest new drawn key took 25.5 s. [The limits of such a power cut](power-cuts-of-format-2.md#the-run) still apply.

## What else it showed

- **Phones do not return to a mended zone.** In run 1 it had under 1% of the requests 40 s after the cut had healed. So each second fault caught about half of the phones, and had the longer stop and the slower reads.
  Four fifths of them then ended in one zone, and the fullest edge had 2.1 to 2.2 times the mean, against an aim of 2. Each edge was nearly idle by its own measure, so this does not show what full edges would do.
- **A lost node needs 30 to 125 s after it returns to lead again.** In run 1, `pg_rewind` took 24 s of that. Its second fault came 45 s after the healing, and so took two primaries. Later runs left 90 s.
- **The rate dips again at the failover, and when the zone returns.** The slowest second of all came as 134 edges started. We infer that their logins take the CPU of the machines that lead the other shards, as in [F701](bugs/bug-F701-logins-outlast-their-limit.md).
- These phones pay 150 times as often as 3 million would. Tiles, expiry, TLS to PostgreSQL and the distance between edges and the ledger were left out.

## For the fleet's size

| Figure | Source |
| --- | --- |
| 737 bytes a payment: a record of 597, and 53 of indexes | The tables after runs 2 to 4 |
| 2.5 KB of WAL a payment | Run 4 |
| 0.64 Mbit/s to a phone, in 1.65 answers a second of 48 kB | One run of `larkwire fleet --kind trips --apps rides --link city --phones 600` on one edge |
| 1,941 phones a core, and 152 KiB a busy phone | The worse of [three runs](cost-of-waking.md#result) |
| SQLite adds 5.2 / 48.4, 2.6 / 12.7 and 2.4 / 12.2 ms at p50 / p99 | `bench/ledger/run.py --sqlite --edges 1 --runs 3 --seconds 15`, on four cores and a disk that others used |
