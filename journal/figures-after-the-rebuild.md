# The first figures after the rebuild

Each part was measured here as it was finished, on the new QUIC engine and data path, so the runs come from several commits. They include the
breakdowns and side experiments that the manual leaves out. Today's figures are in [performance.md](../docs/reference/performance.md).

## Beside the peers

    bench/run.sh --traces FOLDER --build released=PROGRAM --cases recorded,radio,constant,transfers --phones 40 --seed 11 \
        --stacks larkwire,released,baseline,larkwire-standard,stock-client,peers,hedged

Measured at commit 232b790 with the built-in rush hour, 40 phones for 40 s, on 8-core AMD EPYC virtual machines with 7 runs at a time. Every stack is a reverse proxy
on real sockets behind the same link, and every answer is checked. A figure is the median of three seeds, with Larkwire's worst in brackets. In 19 of the 1,746 runs,
1% of packets left the link late, by up to 33 ms. The controller was tuned on these recordings, with other seeds.

The *best peer* is the best of nginx, Caddy, quinn and three tunings of quiche, for each figure separately. The *hedging peer* is quiche with an app that sends each small request
up to four times. The *floor* is the interactive p99 with no tiles, headers or loss. `baseline` is Larkwire before repair and compact blocks. [bench/README.md](../bench/README.md) has the details.

### Recorded links

Each link has `city`'s delay and a 1 MB queue, and its capacity comes from a [recording](../docs/reference/lab.md#cellular-links). Each cell is Larkwire : best peer : hedging peer, with 8% loss
unless it says otherwise. Waits are in ms, and "never" is a percentile that falls among failures.

| Link | Floor | Interactive p99 | The same, no loss | Tile p50 | Tile p99 | Failed, % | Interactive p99 of 0.1.0, `baseline` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady LTE in a city | 165 | 295 (316) : 818 : 381 | 273 : 407 : 397 | 328 : 374 : 382 | 1,244 (1,375) : 1,349 : 1,370 | 0 : 0 : 0 | 338, 856 |
| Verizon LTE | 1,108 | 1,373 (1,458) : 2,294 : 1,733 | 1,310 : 1,671 : 1,676 | 515 : 565 : 579 | 4,776 (5,243) : 4,190 : 4,567 | 0 : 0 : 0 | 1,521, 1,828 |
| AT&T LTE, driving | 2,666 | 3,344 (3,719) : 5,919 : 6,050 | 2,961 : 4,432 : 4,755 | 778 : 919 : 944 | 8,290 (8,888) : 8,372 : 8,839 | 0 : 0 : 0 | 4,436, 4,387 |
| 3G in a subway | 2,281 | 4,078 (4,510) : 6,472 : 6,308 | 3,817 : 5,804 : 6,234 | 540 : 788 : 828 | 10,658 (14,582) : 9,601 : 11,035 | 0 : 0 : 0 | 5,063, 4,882 |
| LTE on a highway | 1,039 | 3,025 (4,276) : 9,683 : 18,432 | 1,779 : 9,593 : 17,777 | 444 : 571 : 626 | 5,149 (10,134) : 27,378 : 35,160 | 0 : 0 : 0 | 16,114, 5,014 |
| EV-DO, driving | 8,237 | 19,448 (19,513) : 19,317 : 19,907 | 15,917 : 16,671 : 22,348 | 14,049 : 13,607 : 14,197 | never for all | 16.7 (17.0) : 11.7 : 13.3 | never, never |

These are geometric means over the six, with 8% loss / none. A wait of over 15 s counts as 15 s, so EV-DO's p99s count as ties. Misses are in bold.

| Larkwire's | With `priority` | Without | 0.1.0, with | Aim |
| --- | --- | --- | --- | --- |
| Interactive p99 over the best peer's | **0.54** / **0.59** | **0.41** / 0.40 | 0.79 / 0.90 | 0.4 / 0.5 |
| Interactive p99 over the hedging peer's | 0.59 / 0.54 | 0.61 / 0.55 | 0.88 / 0.82 | under 1 |
| Interactive p99 over the floor | **1.72** / **1.50** | **1.79** / **1.54** | 2.55 / 2.29 | 1.4 |
| Tile p99 over the best peer's | **0.86** / 0.85 | **0.92** / **0.88** | 1.31 / 1.36 | 0.85 |
| Tile p50 over the best peer's | 0.85 / 0.85 | 0.84 / 0.85 | 1.01 / 1.05 | 0.85 |
| Worst link over the best peer: tile p99; bytes | **1.19**; 0.97 | **1.21**; 0.98 | 2.13; 1.02 | 1 |
| Cases of 12 with more failures than the best peer | **2** | **2** | 6 | 0 |
| Interactive p99 over the floor, with a radio's delays and no loss: `city`; steady LTE | 1.09; **1.35** | 1.08; **1.36** | 1.33; 1.83 | 1.25 |

### Links of constant rate

Each cell is Larkwire : 0.1.0 : best peer : hedging peer. No request of Larkwire's failed.

| Link | Interactive p99 | Tile p50 | Tile p99 | MB | Interactive p99 of `baseline`, and with `--standard` |
| --- | --- | --- | --- | --- | --- |
| `city` | 191 (193) : 194 : 898 : 300 | 291 : 287 : 388 : 400 | 777 (803) : 776 : 1,109 : 1,243 | 121 : 122 : 125 : 138 | 919, 478 |
| `fading` | 261 (271) : 261 : 700 : 387 | 262 : 273 : 351 : 375 | 801 (861) : 819 : 1,100 : 1,267 | 120 : 122 : 125 : 138 | 933, 488 |
| `rural` | 541 (574) : 590 : 1,841 : 1,514 | 1,083 : 1,086 : 1,393 : 1,710 | 4,481 (7,074) : 4,813 : 5,534 : 8,905 | 118 : 118 : 121 : 134 | 1,470, 1,056 |
| `clean` | 166 (167) : 173 : 262 : 265 | 233 : 236 : 310 : 313 | 633 (657) : 651 : 796 : 836 | 97 : 97 : 114 : 128 | 229, 168 |

Two aims are **missed**: interactive p99 on `fading` is 0.37 of the best peer's (0.25), and tile p99 on `rural` 0.81 (0.75). Interactive p99.9 on `city` is 443 ms, a fifth of the best
peer's but worse than the 341 of 0.1.0.

| On `city` | Larkwire | 0.1.0 | Peer |
| --- | --- | --- | --- |
| Connect and one answer, p99 ms | 755 (786) | 712 | quinn 3,289 |
| 20 MB down, s | 22.8 | 23.3 | quiche 23.0 |
| 20 MB up, s | 121.9 | 123.2 | Caddy 119.3 |

**A third-party client** (`h3` on quinn) has an interactive p99 of 761 ms on `city` through the edge, and 1,526 through nginx. On `fading` they are 703 and 1,433, and on `rural` 3,760 (14,688) and 15,499.

## The transport in virtual time

These do not depend on the hardware. `cargo test -p larkwire-lab --test transport -- --nocapture` prints them. The runs repeat but are
chaotic: [the journal](radio-links.md#sharing-which-the-model-could-not-see) has the spread over seeds.

| Case | Result |
| --- | --- |
| 20 MB at 8% loss (`city`, `fading`), share of what the link can deliver | down 88 to 96%, up 92 to 95% |
| One transfer at 300 Mbit/s and 100 ms, after 2 s | down 293 Mbit/s, up 284 |
| Connect and one answer on `city`, p99 | 0.64 s; noq 5.4 s |
| First answer after an outage of 1 to 40 s, of 48 | median 0.43 s, worst 0.64 s |
| Share against Cubic, buffers of 30 to 500 ms | 40 to 69%. Over four seeds 24 to 71%, and 1 run of 40 **missed** the aim of a quarter each |
| Ten phones on one link, Jain's index | 1.00 on `clean`, 0.99 on `city` |
| Until 80% of a tenfold rise in rate is used | 1.1 to 1.3 s, so the aim of 1 s is **missed** |
| Dropped at a 10 ms buffer | 1.3 to 3.0% |
| 20 to 800 ms at 20% loss, share of what the link can deliver | 81 to 95% |
| p99 with 200 small requests in flight at 300 ms and 5% loss (`sim --kind surges --phones 8 --rtt-ms 300 --loss-percent 5 --up-kbit 4000 --down-kbit 12000`) | rides 328 ms, the rest 660 |

On `fading` no sender can bring interactive p99 much under 220 ms: a fade is under way in one direction or the other for 15% of
requests, and 1% of requests meet one that lasts over 85 ms more. A copy every 5 ms reached 238 ms, for 40 MB more.

## Header bytes

Block plus inserts for each request, cold start included, with a 4,096-byte table. Sizes do not depend on hardware. Measured at commit
232b790 with three seeds for the workload and the link (3060, 6740, 12263). Each cell is median / mean bytes. Each figure is the
middle one of the three, with the worst in brackets where it differs.

`larkwire sim --workload FILE --link city --loss-percent 10 --table-bytes 4096 --blocked-streams 100 --seed N [--standard | --mint-ids]`; ls-qpack has no loss and instant
acknowledgements (`bench/qpack`: `cargo run --release -- sizes FILE`):

| Traffic | Raw median | ls-qpack | Standard | Compact | Minted IDs |
| --- | --- | --- | --- | --- | --- |
| Rush hour, 100 phones for 60 s | 1,507 | 121 / 127 (128) | 121 (122) / 124 (125) | 33 (34) / 41 (42) | 12 / 18 |
| Flood, 2 phones for 130 s, `--rtt-ms 300 --loss-percent 5 --up-kbit 4000 --down-kbit 12000` | 1,883 | 115 / 116 | 173 (174) / 206 (210) | 72 / 86 (89) | |
| `--kind surges`, 4 phones on the same link, with the default table that grows (one run, seed 1; 288 and 179 with 4,096 bytes and 100 blocked streams) | 1,679 | | 116 / 167 | 31 / 38 | |
| Banking (this and below: 8% loss, `bench/workloads`, 20 phones for 120 s) | 1,224 | 197 / 221 (224) | 158 (159) / 215 (219) | 61 / 113 (116) | |
| Food delivery | 1,364 | 158 / 240 (242) | 155 / 234 (238) | 68 (72) / 146 (147) | |
| Photo sharing | 1,162 | 756 (758) / 610 (618) | 755 (758) / 605 (612) | 56 (59) / 125 (143) | |
| Scooter rental | 1,213 | 139 / 150 | 143 / 152 (153) | 77 / 90 | |
| Marketplace, **held out** (this and below: 10% loss) | 1,363 | 262 / 298 (302) | 293 (294) / 292 (294) | 57 (59) / 137 (145) | |
| Transit tickets, **held out** | 1,212 | 158 (159) / 189 (190) | 161 (162) / 180 | 39 / 57 (61) | |

The same list again takes 1 byte. The encoder was tuned on all but the two held-out rows, and on the files below. Both held-out apps
meet the aim for the median, a third of ls-qpack's, with every seed. Food delivery and scooter rental miss theirs (58 and 61 bytes): a middling
request of theirs carries about 55 bytes of IDs, or 48 and a binary position that is matched only whole.

Total bytes for the qifs lists, `larkwire qpack encode --table-bytes 4096 --blocked-streams N --ack [--compact]`, beside the best of six other encoders:

| Lists | 100 blocked streams | 0 blocked streams | Compact, 100 |
| --- | --- | --- | --- |
| fb-req | 48,616 (49,719) | 54,477 (54,547) | 29,670 |
| fb-resp | 48,450 (51,884) | 52,280 (59,005) | 32,744 |
| netbsd | 859 (859) | 1,096 (1,113) | 785 |

Time for one rush-hour list, in `bench/qpack` with `cargo run --release -- speed FILE`, on one core of a busy AMD EPYC. The quickest of one run
for each of the three seeds, and the range of the ratio. More load slows ls-qpack most, and so lowers the ratio, by about a tenth here:

| Codec | Encode, µs | Decode, µs | Both, as a share of ls-qpack's |
| --- | --- | --- | --- |
| ls-qpack 2.5.4 | 8.1 | 2.0 | 1 |
| Standard | 3.7 | 1.9 | 0.56, which **misses** the aim of half |
| Compact | 7.5 | 2.8 | 1.00 to 1.03, against an aim of 1 |

## Blocked streams

`cargo test --release -p larkwire-lab --test promises -- --ignored --nocapture` runs 7,500 connections for each limit, in virtual time.
One run, since the test fixes its seeds. "Most blocked" is the worst of its three cases: standard, standard from cold, and compact.

| Limit | Most blocked, on `city` | Most memory that a hoarding peer could take, KiB | Bound, KiB |
| --- | --- | --- | --- |
| 0 | 0 | 294 | 1,304 |
| 1 | 1 | 295 | 1,304 |
| 16 | 16 | 307 | 1,304 |
| 100 | 100 | 366 | 1,306 |

## One edge

`bench/scale/run.sh SCENARIO` at commit 059ba19, on an otherwise idle virtual machine with 32 AMD EPYC cores. The phones and the backend run on other cores than the
edge, over loopback, and every answer is checked. A figure with brackets is the median of three runs and the worst. Others are from one run, or from two where both are given.

**CPU for each request** (`cpu --requests all small`; one worker, 600 phones without loss or 300 on `city`), in µs: the edge / nginx 1.26 / HAProxy 3.0 at the same time, and the edge
over the cheaper peer. The aim of 0.5 with our client is **missed**. That of 0.7 is met for a third-party client's mixed traffic, and for small requests in one cell of four, by the median.
Only the edge sends repair and commits payments. The first two rows are from eed65aa and 0.1.0 in turn, for 10 s a cell, each with its own harness.

| Requests | Our client, no loss | Our client, `city` | Third-party client, no loss | Third-party client, `city` |
| --- | --- | --- | --- | --- |
| All | 84 / 128 / 142, 0.62 (0.68) | 156 / 183 / 565, 0.84 (0.86) | 82 / 148 / overloaded, 0.51 (0.56) | 151 / 240 / overloaded, 0.62 (0.64) |
| All, 0.1.0 beside nginx | 118 / 119, 0.99 | 241 / 209, 1.13 (1.24) | 110 / 147, 0.73 (0.75) | 265 / 239, 1.11 (1.13) |
| Small | 172 / 259 / 206, 0.84 (0.87) | 322 / 471 / 422, 0.77 (0.78) | 148 / 217 / 409, 0.69 (0.71) | 242 / 298 / 505, 0.81 (0.82) |

No request to the edge failed. HAProxy failed some in five cells, and most where it is marked as overloaded; why was not looked into.
The kernel is two fifths of the edge's time ([stages](data-path.md#where-the-time-goes)). `scripts/build-profiled.sh` builds with profile-guided optimisation.

**Resident memory for each phone** (`memory`; 2,000 phones on `city`, 6 workers), in KiB. The aims of 80 busy and 40 idle are **missed** at this size.

| | Connected | Busy | 15 s later |
| --- | --- | --- | --- |
| Edge | 16 | 85 | 49 |
| nginx | 114 | 819 | 819 |

**Many phones on `city`** (`crowd --workers 10`; 15 s). The aims are 6 cores, which is **missed**, and an interactive p99 within 1.15 times that of 100 phones, which is met for 7,500
and **missed** for 30,000. On 6 workers (at 2e7a3cf) the edge was the limit, and 23% and 45% of the requests failed.

| Phones | Requests/s | Failed | Interactive p50 / p99, ms | Tile p99, ms | Cores: edge, phones, backend | KiB a phone |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 992 | 0 | 140 / 201 | 933 | 0.3, 0.4, 0.1 | |
| 7,500 | 64,349 | 0 | 145 / 210 (211) | 826 (838) | 8.2, 13.0, 2.5 | 79 |
| 30,000 at a quarter of the rate | 64,169 | 0 | 152 / 294 | 795 | 9.1, 14.6, 2.5 | 42 |

**A cold start** (`cold --proxies edge`; 4 workers). 7,500 phones on `city` connect within two seconds and send 127,000 requests. None failed. The interactive p99 was 1,681 (1,891) ms
against an aim of 3 s, and the tile p99 4,346 (4,465) ms.

**Overload** (`overload`; one worker, no loss). The peak is the best 3 s under a rising load, and a fresh edge is then offered twice that. No ride or payment was lost. The aim of keeping 90% is
**missed**: a ride costs over twice what a tile does, so rides crowd out tiles. The first of each two runs is from 2e7a3cf.

| Client | Peak, answers/s | Kept at twice that | Tiles shed | Interactive p99, ms | Resident, MiB |
| --- | --- | --- | --- | --- | --- |
| Ours | 17,708; 19,287 | 82%; 84% | 71%; 80% | 59; 1,466 | 191; 394 |
| Third-party | 17,153; 18,674 | 75%; 79% | 76%; 76% | 85; 58 | 232; 278 |

**Scaling** (`scaling --workers 8`; peaks, no loss). Eight workers answered 75,581 and 100,824 requests a second, and eight separate edges of one worker 101,743 and 111,315.
That is 0.74 and 0.91, so the aim of 0.97 is **missed**. The workers were 93 to 100% busy.

## Losing a zone

`bench/zones/zones.py --workers 1 --rate-percent 6`, at commit 4f9b8b2. Each of three zones had eight edges and one ledger node, each on a virtual machine of its own. 180,000 phones on `city`,
on 24 more machines, made 93,000 requests and 1,000 payments a second, with the client's keys. The network was a tunnel with a round trip of about 3 ms, so tiles were a fifth of their size.
One zone was lost for 25 s of each 35 s run. Waits are in ms.

| Fault | Survivors busy | Rides caught at a lost edge, p99 | Longest time with no payment | New payments, p99 | Those begun at a surviving edge | Failed, of 3.3 million |
| --- | --- | --- | --- | --- | --- | --- |
| Target | 80% | 600, **missed** | 1,500 | 1,500, **missed** | | |
| Cut off | 80% | 923 | 13 | 28,220 | 791 | 79 |
| | 77% | 706 | 14 | 25,035 | 549 | 1 |
| | 76% | 955 | 14 | 27,850 | 566 | 67 |
| Cut off, and its power cut | 77% | 952 | 13 | 25,235 | 709 | 7 |
| | 81% | 798 | 15 | failed | 724 | 441 |
| | 73% | 1,244 | 14 | 21,857 | 624 | 11 |

Rides had a p99 of 319 to 364 before the fault. No answer was wrong, and no history broke a rule; the rules that need a backend's history were checked for payments only. A cut left no payment in doubt,
and a power cut 7 to 11. A payment that was sent to a lost edge keeps its key, and waits for the failover if that key's shard was led from the same zone.

## The ledger

PostgreSQL 15 under Patroni 4.1 in quorum mode, as three shards on three nodes.

**Losing a machine.** 60 phones on `city` paid once a second, while one node was killed, paused or cut off, three times each. Everything ran on one busy
32-core machine, at commit 17b716e. No request failed, and no payment was left in doubt.

    larkwire faults --out run --cluster crates/ledger/cluster/cluster --phones 60 --seed 3 --faults 9 \
        --only primary-killed,primary-paused,primary-cut-off

| From the fault until the node leads again | Target | Median | p99 | Longest |
| --- | --- | --- | --- | --- |
| Time with no payment | 1.5 s | 0.16 s | | 0.29 s |
| A new payment with the client's key | p99 1.5 s | 0.26 s | 0.60 s | 27 s |
| A new payment with the app's key | | 0.27 s | 23 s | 27 s |

A shard by itself (`crates/ledger/cluster/test.sh --nocapture`, two runs) takes payments again 21 to 23 s after its primary is killed, paused or cut off, and 27 s after
only that node's Patroni is paused. It takes 2 to 5 s from the return of a primary that restarts at once, with any disk. The loss of a standby stops nothing.

**What it adds to a payment** (`bench/ledger/run.py`, in its parts, at commit 17b716e). 400 edges on four machines made 10,000 payments a second, for 20 s a row. Each machine had 8 AMD EPYC cores,
and the network was a tunnel with a round trip of about 3 ms. **The aim of 15 ms at p99 is missed.** Every payment was replayed and checked.
Ranges are over the four machines. For whole edges, "added" is a difference of percentiles, which noise in requests with no key lowers.

| Payers | Keys | Standbys | [Gatherers](../docs/reference/postgresql.md#the-gatherer) | Added p50, ms | Added p99, ms | PostgreSQL's CPU a payment, ms | WAL a payment, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whole edges | 1.6 million | two | yes | 47-57 | 53-90 | 0.49 | 1.4 |
| Whole edges | 1.4 million | two | no | 98-115 | 270-374 | 1.36 | 1.5 |
| Ledger work only | 0.8 million | none | yes | 11-14 | 22-25 | 0.48 | 1.4 |
| Ledger work only | 101 million | none | yes | 12-21 | 30-46 | 0.51 | 3.2 |

The runs began just after a checkpoint, and keys expired on only one shard of the first, which the WAL column leaves out. Gatherers took another 0.15 to 0.22 ms a payment. A key with a 200-byte
response body took 573 bytes at either size: 512 in the table, 41 in the key index and 20 in the time index. [ledger.md](../docs/reference/ledger.md#size) has the sizing.

On SQLite (`bench/ledger/run.py --sqlite --seconds 10`, processes that do only ledger work), three runs at e5c1ab7:

| Flags | Added p50 / p99, ms |
| --- | --- |
| `--edges 1` (10,000 a second) | 2.2 / 12, 3.8 / 17, 8.9 / 29 |
| `--edges 3 --rate 5000` | 9.8 / 25, 14 / 58, 21 / 119 |

## Failover

One of three edges fails under the rush-hour workload on `city`. Small requests count if they are open then, or begin within 5 s.

| Case | Target | Measured | How |
| --- | --- | --- | --- |
| Small requests' p99, edge killed or paused | 0.6 s | 0.55-0.57 s in five runs, and 0.65 s in one, which **misses** | `bench/failover.py`, 300 phones on real sockets, 32 cores |
| ... with edges of 0.1.0 | | 0.62-0.68 s | The same, one run |
| ... killed, paused or deaf | 0.6 s | 0.52-0.55 s | `detection` |
| ... with a backend that takes 100 ms | 0.6 s | 0.71-0.76 s, which **misses** | `detection` |
| Every caught request's p99, tiles included | 3 s | 1.4-1.8 s | `city` |
| The slowest first answer after 15 s with a backlog: a tunnel; no edge up | 1.5 s | 0.6 s; 1.2 s | `detection`, 100 phones |
| Phones with a standby connection after 30 s on `city` | | 32-47% | `city` |
| New connections to the only edge, on six recorded links | none | none | `detection`, 20 phones for 60 s |
| Phones on the near one of edges 20, 150 and 300 ms away, after 20 s | | 60 of 60 | `balancing` |
| Packets in 100 s for an event every 15 s on a lossless link, handshake aside | under 30 | 27 | `battery` |

`cargo test -p larkwire-lab --test client NAME -- --nocapture` runs the named ones, with the real client and servers in virtual time.

With UDP dropped and a 120 ms round trip, a cold `larkwire request` got its answer over TCP in 0.78 s, and a payment in 0.90 s (`bench/fallback.py target/release/larkwire`, three sets of 11).

## Backends

`unshare --net bench/backends/run.py target/release/larkwire CASE`, with four workers and a SQLite ledger in memory. Each figure is the
worst of three runs at dd35804, on a 32-core AMD EPYC that ran up to seven cases at once.

| Case | Load | Target | Measured |
| --- | --- | --- | --- |
| `paused`, `cut-off`: one of two backends | 60 phones on `city`; rides begun within 5 s | p99 0.6 s | p99 0.26 s and 0.25 s; slowest 0.42 s |
| `failing`: one of three answers 503 at once | 500 requests a second | under 1% fail after 2 s | 0.04% |
| `restart:node`, `:gunicorn`, `:gunicorn-threads`, `:uvicorn`: ten SIGTERMs over two backends | 1,000 payments a second | none in doubt | none in doubt, failed or run twice, of 40,000 each |
| `rate:node-tls`, beside `rate:node` | 4,000 payments a second | TLS as fast as plain | p99 9 ms, beside 7 ms |

## A phone's battery

**CPU for a request** on `city`: the whole `larkwire fleet --threads 1` process, with the reference workload and `larkwire link` in a process of its own. Commit de869f1 and
0.1.0 ran side by side, each against its own edge, on a busy 32-core AMD EPYC virtual machine. The aim of half is **missed**.

| | Now | 0.1.0 | Ratio |
| --- | --- | --- | --- |
| User and system time, µs (three runs) | 251-256 | 303-313 | 0.80-0.84 |
| Instructions, thousands (callgrind, 4 phones, one run, start-up included) | 329 | 416 | 0.79 |
| ... of them in QUIC and HTTP/3 | 68 | 140 | 0.49 |
| ... in QPACK | 55 | 39 | 1.4 |
| ... in the fleet's own code, which a phone does not run | 50 | 50 | 1 |

The kernel takes about a fifth of the time. No function takes over 6% of the instructions.

**Packets of a third-party client**, both ways: Chromium at one request a second for 100 s (`interop/battery.py`, seeds 1 to 3, at de869f1). The aim is that
[help](../docs/reference/protocol.md#help-for-third-party-clients) at most doubles them.

| Link | With help | Edge with `standard` | Worst ratio |
| --- | --- | --- | --- |
| `city` with no loss or reordering | 452-489 | 412-419 | 1.19 |
| `city` | 885-993 | 528-588 | 1.88 |

## The bindings

`crates/mobile/test.sh time python kotlin swift` gives the median time of a request through an edge and a backend on loopback, one at a time. These are three runs at e5c1ab7, on eight cores of a 32-core AMD EPYC virtual machine that had other work, so they are rough.

| Client | 100 bytes, µs | 1 MB, ms |
| --- | --- | --- |
| Rust | 382, 445, 307 | 4.0, 4.3, 4.2 |
| Swift | 779, 806, 778 | 8.5, 7.8, 9.6 |
| Kotlin | 681, 1,814, 619 | 6.7, 21.3, 6.9 |
| OkHttp interceptor | 884, 1,540, 787 | 7.5, 10.5, 8.8 |
| Python | 877, 1,068, 984 | 8.6, 10.0, 8.7 |

The stripped library for Android on arm64 is 3.7 MB (1.9 MB zipped), as `aar.sh` builds it with `--profile phone`. The times above use `--release`.
