# The figures of 0.1.0

These runs were made on noq, before the work on recorded links. They are kept to compare with. Today's are in
[performance.md](../docs/reference/performance.md).

## On recorded cellular links

    bench/run.sh --traces FOLDER --cases recorded,radio,constant --stacks larkwire,peers,hedged --phones 40 --seed 1

Measured at commit 00a40c0 with the built-in rush hour, 40 phones for 40 s, on 8-core AMD EPYC virtual machines with 7 runs at a time. Each figure is
the median of seeds 1 to 3. Each link has `city`'s delay and a 1 MB queue, and its capacity comes from a [recording](../docs/reference/lab.md#cellular-links).
In 10 of the 1,152 runs, 1% of packets left the link 5 to 10 ms late. No stack gave a wrong answer.

The *best peer* is the best of nginx, Caddy, quinn and three tunings of quiche, for each figure separately. The *hedging peer* is quiche with an app that
sends each small request up to four times. The *floor* is the interactive p99 with no tiles, headers or loss. [bench/README.md](../bench/README.md) has the details.

Each cell is Larkwire : best peer : hedging peer, with 8% loss unless it says otherwise. Waits are in ms, and "never" is a percentile that falls among failures.

| Link | Floor | Interactive p99 | The same, no loss | Tile p50 | Tile p99 | Failed, % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `city`, not recorded | 149 | 191 : 881 : 301 | | 296 : 401 : 407 | 860 : 1,128 : 1,169 | 0 : 0 : 0 | 117 : 120 : 133 |
| Steady LTE in a city | 165 | 336 : 1,081 : 374 | 303 : 395 : 413 | 334 : 388 : 397 | 1,733 : 1,426 : 1,395 | 0 : 0 : 0 | 117 : 120 : 133 |
| Verizon LTE | 1,144 | 1,556 : 2,036 : 1,676 | 1,431 : 1,801 : 1,803 | 600 : 579 : 599 | 6,656 : 3,955 : 4,289 | 0 : 0 : 0 | 118 : 120 : 133 |
| AT&T LTE, driving | 2,912 | 4,645 : 4,686 : 4,768 | 4,207 : 4,071 : 4,829 | 1,205 : 916 : 986 | 19,251 : 9,257 : 9,757 | 0 : 0 : 0 | 123 : 120 : 133 |
| 3G in a subway | 1,996 | 4,997 : 5,214 : 5,054 | 4,641 : 5,054 : 5,222 | 814 : 945 : 1,033 | 25,756 : 9,593 : 12,911 | 0.6 : 0 : 0 | 121 : 120 : 133 |
| LTE on a highway | 1,069 | 19,513 : 12,378 : 14,746 | 12,182 : 8,172 : 14,696 | 503 : 496 : 529 | never : 28,836 : 31,539 | 4.2 : 0 : 0 | 112 : 120 : 128 |
| EV-DO, driving | 10,166 | never : 23,970 : 24,117 | never : 23,003 : 23,577 | 23,691 : 12,714 : 13,705 | never for all | 32.7 : 15.8 : 16.6 | 88 : 110 : 119 |

These are geometric means over the six recordings, with 8% loss / none. A wait of over 15 s counts as 15 s, which flatters Larkwire here. **Every aim is missed**, but for the mean over the hedging peer.

| Larkwire's | With `priority` | Without | Aim |
| --- | --- | --- | --- |
| Interactive p99 over the best peer's | 0.81 / 0.98 | 0.53 / 0.62 | 0.4 / 0.5 |
| Interactive p99 over the hedging peer's | 0.97 / 0.85 | 0.89 / 0.86 | under 1 |
| Interactive p99 over the floor | 2.47 / 2.25 | 2.29 / 2.28 | 1.4 |
| Tile p99 over the best peer's | 1.32 / 1.42 | 1.35 / 1.39 | 0.85 |
| Tile p50 over the best peer's | 1.03 / 1.06 | 1.05 / 1.08 | 0.85 |
| Cases with more failures than the best peer | 5 of 12 | 5 of 12 | 0 |
| Interactive p99 over the floor with a radio's delays and no loss: `city`, steady LTE | 1.27, 1.75 | 1.34, 1.75 | 1.25 |

## On links of constant rate

    bench/run.sh --cases constant,transfers --workload FILE --seed N --repeats 1

Measured at commit e5c1ab7 on an otherwise idle virtual machine with 32 AMD EPYC cores, three times, each with a fresh seed for the
workload and the link (7299, 2803, 11426). FILE is **the reference workload**: rush hour, 100 phones for 40 s, about 34,000 requests.
Without `--workload`, the built-in rush hour runs in its place.

Every stack is a reverse proxy on real sockets behind the same `larkwire link`, and every answer is checked. The peers are nginx 1.26,
Caddy 2, quinn 0.11 and quiche 0.30 in three tunings; [bench/README.md](../bench/README.md) describes them. `baseline` is Larkwire at commit 393f68a, before
compact blocks and repair. Waits are in ms, and MB is UDP payload both ways together. Each figure is the median run's, with the worst in brackets.
With its own client Larkwire answered every request correctly in these runs. In the worst trial, 1% of packets left the link over 7 ms late.

The first run had `--jobs 32`. So at first had the other two, but the host held back CPU, packets left the link up to 190 ms late, and they were repeated.
Larkwire loses much of its lead on such a machine: its p99 on `city` was 204 and 728 ms, against 987 and 1,317 for the best peer.

### `city`, by stack

| Stack | Interactive p50 | p99 | p99.9 | Tile p50 | Tile p99 | MB | Unanswered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Larkwire** | 140 (141) | 193 (200) | 348 (350) | 284 (288) | 762 (799) | 289.0 (293.9) | 0 |
| Larkwire, `--standard` | 142 (143) | 498 (502) | 757 (809) | 317 (325) | 876 (882) | 278.2 (283.4) | 0 |
| Larkwire, `baseline` | 141 (143) | 914 (918) | 1,398 (1,519) | 330 (335) | 975 (987) | 387.3 (509.7) | 0 |
| Stock client, our edge | 147 (148) | 663 (685) | 1,152 (1,333) | 376 (383) | 1,024 (1,066) | 327.7 (332.9) | 0 |
| quinn | 147 | 1,195 (1,310) | 3,193 (3,488) | 390 (401) | 1,227 (1,284) | 299.2 (304.7) | 0 |
| quiche | 155 (157) | 1,014 (1,037) | 1,892 (2,055) | 517 (519) | 6,283 (9,585) | 295.3 (301.5) | 0 |
| quiche-wide-down | 154 (156) | 1,036 (1,054) | 2,082 (2,376) | 417 (434) | 1,396 (1,418) | 295.1 (300.6) | 0 |
| quiche-wide | 147 (148) | 1,333 (1,361) | 2,623 (2,748) | 401 (409) | 1,066 (1,098) | 300.2 (305.8) | 0 |
| nginx | 148 | 1,459 (1,583) | 3,269 (3,508) | 504 (517) | 1,704 (1,936) | 305.9 (312.2) | 0 |
| Caddy | 753 (833) | never | never | 7,152 (7,569) | never | 291.0 (293.2) | 1,734 (2,286) |


### Every case, against the best peer

Each cell is Larkwire / the best peer = the ratio of the medians. The best peer is chosen for each figure in each run; for MB, among those that
finish. The aims are 0.25 for interactive p99 (0.5 on `rural` and at cold start), 0.5 for p99.9, 1 for tile p50, 0.75 for tile p99 and 1 for MB.
On `clean` the aim for every wait is 1.05.

| Case | Interactive p99 | p99.9 | Tile p50 | Tile p99 | MB |
| --- | --- | --- | --- | --- | --- |
| `city` | 193 (200) / 992 quiche = 0.19 | 348 (350) / 1,892 quiche = 0.18 | 284 (288) / 390 quinn = 0.73 | 762 (799) / 1,066 quiche = 0.72 | 289.0 (293.9) / 295.1 quiche = 0.98 |
| `city`, no priority | 194 (196) / 1,250 quinn = 0.16 | 346 (354) / 2,284 quiche = 0.15 | 286 (289) / 389 quinn = 0.74 | 765 (806) / 1,106 quiche = 0.69 | 290.2 (295.0) / 294.3 quiche = 0.99 |
| `fading` | 258 (259) / 676 quiche = **0.38, missed** | 357 (366) / 1,190 quiche = 0.30 | 259 (265) / 352 quiche = 0.73 | 849 (966) / 1,087 quiche = **0.78, missed** | 286.8 (292.8) / 293.3 quiche = 0.98 |
| `fading`, no priority | 260 (266) / 1,062 quiche = 0.25 | 367 (423) / 1,630 quiche = 0.22 | 260 (266) / 357 quinn = 0.73 | 808 (888) / 1,096 quiche = 0.74 | 288.3 (293.0) / 293.2 quiche = 0.98 |
| `rural` | 593 (596) / 2,781 quiche = 0.21 | 941 (1,033) / 6,558 quiche = 0.14 | 1,018 (1,036) / 1,361 quinn = 0.75 | 4,571 (5,353) / 5,894 quiche = **0.78, missed** | 280.9 (286.2) / 284.6 quiche = 0.99 |
| `rural`, no priority | 658 (767) / 5,865 quiche = 0.11 | 1,039 (1,047) / 9,953 quiche = 0.10 | 1,030 (1,048) / 1,334 quinn = 0.77 | 4,764 (5,329) / 6,136 quiche = **0.78, missed** | 282.5 (287.3) / 284.0 quiche = 0.99 |
| `clean` | 174 (177) / 265 quiche = 0.66 | 213 (215) / 294 quiche = 0.72 | 235 (241) / 311 quiche = 0.75 | 616 (639) / 733 quiche = 0.84 | 230.0 (234.3) / 269.6 quiche = 0.85 |
| `clean`, no priority | 177 (181) / 599 quinn = 0.30 | 219 (232) / 887 quinn = 0.25 | 235 (241) / 311 quinn = 0.76 | 615 (645) / 722 quiche = 0.85 | 230.1 (234.4) / 269.0 quiche = 0.86 |
| Cold start on `city` | 688 (752) / 2,630 quinn = 0.26 | | | | |

- With no priority, `fading` meets its aims by the median but not in every run: 0.27 for interactive p99 and 0.79 for tile p99 at worst.
- On `clean`, interactive p50 is 0.96 of the best peer's and tile p99.9 is 0.79 to 0.85. Repair is 0.48% (0.52%) of the bytes there, against an aim
  of 0.5% (`larkwire sim --link clean --json --seed N`, in virtual time).
- A 20 MB download on `city` gets 92.1% (91.3%) of what the link can deliver, and an upload 95.0% (94.4%). The aim is 85%. The best peers are
  about 2% faster.

### Standard clients

Interactive p99. On lossy links a stock client should wait half as long against our edge as against nginx. The medians meet that, and the worst run had 0.53.

| Case | `--standard` | `baseline` | Stock client, our edge | Stock client, nginx | Our edge over nginx |
| --- | --- | --- | --- | --- | --- |
| `city` | 498 (502) | 914 (918) | 663 (685) | 1,459 (1,583) | 0.45 |
| `city`, no priority | 496 (504) | 888 (933) | 662 (664) | 1,530 (1,587) | 0.43 |
| `fading` | 494 (500) | 913 (926) | 677 (684) | 1,450 (1,553) | 0.47 |
| `fading`, no priority | 493 (495) | 910 (948) | 664 (667) | 1,373 (1,545) | 0.48 |
| `rural` | 1,127 (1,229) | 1,765 (2,030) | 3,754 (11,379) | 13,263 (26,509) | 0.28 |
| `rural`, no priority | 1,155 (1,178) | 1,789 (1,930) | 3,686 (11,944) | 16,458 (28,869) | 0.22 |
| `clean` | 174 (178) | 230 (233) | 519 (572) | 656 (670) | 0.79, no aim |
| `clean`, no priority | 176 (179) | 234 (238) | 490 (584) | 633 (660) | 0.78, no aim |
| Cold start | 1,421 (1,511) | 2,138 (2,183) | 3,740 (7,049) | 5,452 (7,303) | 0.69, no aim |

The stock client retries nothing. On `rural` our edge rejected 0 to 1.4% of its requests, where nginx left up to 0.2% unanswered. None failed at our edge on the other links.

## Separate machines

Each edge had a 4-core virtual machine (AMD EPYC) with 3 workers and its backend, and each 7,500 phones had another (among the 16, two of 8 cores, one shared with a standby). All
edges shared three PostgreSQL nodes under Patroni, with a gatherer. The network was tunnelled, with an MTU of 1,500, so CPU per request is higher than on a real one. The load is offered at a fixed rate: this shows that
edges do not slow each other, not their peak. Ranges cover every edge or fleet in three runs. The first row is from commit ac9b104, and the rest of this section from the earlier 1d58c09.

    larkwire fleet --edge ALL --link city --phones 7500 --seconds 30 --warm-up-seconds 20 --threads 3 \
        --rate-percent 9 --tile-percent 20 --payment-gap-ms 120000 --history FILE --audit

| Edges | Phones | Requests/s an edge: lowest run's mean (range) | Interactive p99 by fleet, ms | Edge CPU a request, µs | Resident, MiB | Failed or wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 15,000 | 5,806 (5,693-6,056) | 217-236 | 197-265 | 597-611 | 0 |
| 8 | 60,000 | 5,814 (5,605-6,116) | 223-355 | 167-282 | 586-606 | 0 |
| 16 | 120,000 | 5,785 (5,595-6,110) | 214-623 | 141-276 | 588-613 | 0 |

In up to 5 of the 72 fleet runs with 8 and 16 edges the phones themselves were short of CPU.

Then 5 of the 16 were cut off for 22 s of a 50 s run, once at each rate. Both histories passed every rule, every payment was answered in the end, and none was left in doubt.

| Requests/s an edge, before | Survivors served | Requests | Failed | Interactive p99 by fleet | Payments |
| --- | --- | --- | --- | --- | --- |
| 3,250 (`--rate-percent 5`) | 4,400-5,200 each | 2,601,403 | 7 | 1.1-1.2 s | 50,490 |
| 5,800 | 7,700-9,200 each | 4,654,273 | 578 | 1.1-1.8 s | 50,421 |

Nine of the failures were payments that were reported as in doubt while their edge was cut off. The other 576 were requests that an edge rejected.

## Real partitions and power loss

Three edges on 4-core machines and three ledger nodes with gatherers (Patroni 3.0.2, etcd's v2 API) on 2-core ones, at commit ac9b104. 300 phones on `city` paid once a second for
240 s (`fleet --tile-percent 20 --history FILE --audit`, `backend --payment-ms 100`). Each run had 7 faults, in another order: 3 partitions (1 of them one-way), and 4 losses of
power with unsynced writes dropped (each ledger node in turn, then all ledger nodes and edges at once).

| Payments | Violations | Failed at first, and paid once when resumed | Refused as not processed, for good | In doubt | Longest time with no payment |
| --- | --- | --- | --- | --- | --- |
| 72,202 | 0 | 17,360 | 971 | 40 | 25.9 s |
| 71,992 | 0 | 16,343 | 1,094 | 34 | 25.7 s |
| 71,970 | 0 | 18,512 | 1,277 | 35 | 28.6 s |

Those in doubt were under way when everything lost power. Those refused for good were sent within 6 s of the edges' restart.

## The fault campaign

The eight campaigns of `scripts/faults.sh full` (seeds 1-4 on SQLite, 5-8 on PostgreSQL under Patroni 3.0.2), at commit 43e8f0b: 520 faults, 4.7 million
requests, 450,221 payments, no violation. 726 of the load's payments were left in doubt, all by faults of an edge or a backend.
They had 2 virtual cores each on an overloaded machine, so these waits are those of phones and edges that are short of CPU.

| Wait | Count | Median | Worst, by campaign |
| --- | --- | --- | --- |
| Safe requests caught by a killed edge | 12,762 | 0.9-1.6 s | p99 1.8-14.7 s |
| ... by a frozen edge | 37,921 | 1.0-1.9 s | p99 2.4-14.7 s |
| ... by an edge cut off, one way or both | 71,509 | 1.0-2.5 s | p99 2.3-13.9 s, and in one campaign under 1% failed |
| Until a request ends, with no edge left | 36,596 | 10.0 s | longest 10.6 s |
| From the end of an outage of 1-40 s to a new request's answer | 360 | 0.4 s | longest 0.85 s |
| With no payment, after losing the primary | 28 | 21-22 s | longest 28 s |
| Rides meanwhile | 130,697 | 162-189 ms | p99 0.8-1.3 s |

The aim of 3 s at p99 is **missed** in most of them. Faults follow each other at once, so one can catch what the last delayed. On a quieter machine, at ffdd6f5, the worst p99 was 7.3 s.
With faults that come singly, on a machine with CPU to spare, an independent audit of e5c1ab7 measured p99s of 1.2 to 1.6 s.
Run beside these campaigns, the same audit measured up to 7.7 s.

Those campaigns use no gatherer, since they stall an edge by relaying its connection to PostgreSQL. Two more had one beside each node and only faults that need no relay
(seeds 9 and 10, at 1d58c09): 60 faults, 25 of them losses of the primary, 109,768 payments, no violation, and at most 26.5 s with no payment.
