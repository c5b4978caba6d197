# The runs behind 0.2.0's figures

**Problem.** The manual's figures came from several commits, some from one run, and many of 0.1.0's from other days and machines. So the product was frozen at b10d8a2, and everything was
measured again beside 00a40c0. The seeds, 21 to 23, were chosen beforehand. [performance.md](../docs/reference/performance.md) has the commands and the medians, and [figures-edge](figures-edge.md) the runs of one edge.
Three figures with slashes are runs 1, 2 and 3, unless the heading says otherwise.

## What we had wrong

| We had said | Measured in turn | Why |
| --- | --- | --- |
| A paused backend gave 0.1.0's rides a p99 of 7.6 to 25 s | 0.19 s, as with 0.2.0 | We could not repeat that. In this benchmark under 1% of 0.1.0's rides are caught, so the gain shows only in the slowest |
| 0.1.0 serves 7,500 phones on 13.5 cores and fails 0.16% | It fills 10 workers and fails a quarter | It had been given 15 |
| With 0.2.0, their p99 is 1.05 times that of 100 phones | 1.19, a miss | One build's runs spread from 1.13 to 1.19. We did not separate code from machine |
| Overload keeps 83%, as 0.1.0 keeps 80% | 74% and 85% | See below |
| QUIC takes 0.49 of 0.1.0's instructions | 0.62 | `bench/phone.py` charges the ciphers and the allocator to their callers |
| A transfer gets 293 and 284 Mbit/s | 252 and 231 | Those were of the transport alone, after 2 s. A user also waits for the start |
| The ledger adds more than 0.1.0's, 53 to 90 ms against 40 | 50 against 124 | 0.1.0's had been measured on one machine, with no network |

**Overload is the largest step back.** At twice its own peak, our client's small requests have a p99 of 1.2 s, where 0.1.0's have 0.13 s. The peak rose by half, so the edge is offered 41,000 requests a second and not 25,000.
Refusing a tile did not get cheaper in proportion, we suspect, and the rides, which are never shed, take most of what is left. That was not profiled. It is the first thing to try next, before the kernel's sends.

## Beside the peers

1,746 runs on 28 machines of 8 cores, seven at a time. None failed to run and no answer was wrong. The link's p99 lateness was under 4.4 ms in every run. These are the cases with `priority` and the links' usual loss.

| Small requests, p99 in ms | Larkwire | 0.1.0 | `baseline` | Best peer | Hedging peer |
| --- | --- | --- | --- | --- | --- |
| `steady-city` | 295 / 272 / 271 | 315 / 341 / 325 | 1,459 / 945 / 1,033 | `quiche`: 994 / 1,139 / 1,046 | 466 / 349 / 414 |
| `verizon-lte` | 1,043 / 1,075 / 1,304 | 1,097 / 1,143 / 1,361 | 2,267 / 1,669 / 2,357 | `quiche`: 1,881 / 2,230 / 2,007 | 1,554 / 1,761 / 1,476 |
| `att-driving-2016` | 3,279 / 2,910 / 3,369 | 4,178 / 4,702 / 4,215 | 7,815 / 4,813 / 3,998 | `quiche`: 5,648 / 4,489 / 4,235 | 5,865 / 4,948 / 4,362 |
| `subway-a` | 3,799 / 4,534 / 4,932 | 4,547 / 5,898 / 5,628 | 9,617 / 10,396 / 6,275 | `quiche`: 5,231 / 5,738 / 22,151 | 5,284 / 5,607 / 6,820 |
| `fast-driving` | 2,152 / 1,597 / 2,122 | 11,936 / 4,669 / 7,451 | 3,971 / 3,895 / 3,027 | `quiche`: 10,519 / 8,651 / 7,881 | 13,894 / 14,328 / 12,607 |
| `evdo-driving` | failed / 25,002 / 13,656 | failed / failed / failed | failed / failed / 17,449 | `quiche`: 22,331 / 22,331 / 12,755 | 26,001 / 22,315 / 13,402 |
| `city` | 186 / 185 / 189 | 193 / 189 / 195 | 930 / 814 / 879 | `quiche`: 946 / 919 / 942 | 278 / 292 / 400 |
| `fading` | 314 / 270 / 249 | 275 / 317 / 257 | 929 / 897 / 910 | `quiche-wide-down`: 669 / 830 / 670 | 373 / 370 / 356 |
| `rural` | 573 / 583 / 515 | 579 / 584 / 562 | 1,758 / 1,742 / 1,695 | `quiche`: 46,727 / 2,144 / 2,171 | 53,838 / 1,462 / 1,336 |
| `clean` | 166 / 166 / 165 | 175 / 173 / 174 | 228 / 230 / 229 | `quiche`: 263 / 262 / 265 | 264 / 266 / 271 |

| Tiles, p99 in ms | Larkwire | 0.1.0 | `baseline` | Best peer | Hedging peer |
| --- | --- | --- | --- | --- | --- |
| `steady-city` | 1,274 / 1,174 / 961 | 1,352 / 1,430 / 1,087 | 2,322 / 1,182 / 1,219 | `quiche-wide`: 1,339 / 1,176 / 1,086 | 1,374 / 1,317 / 1,099 |
| `verizon-lte` | 4,305 / 4,293 / 3,265 | 5,976 / 7,430 / 4,932 | 4,882 / 4,719 / 4,506 | `quiche-wide`: 3,805 / 3,553 / 3,430 | 3,865 / 3,895 / 3,484 |
| `att-driving-2016` | 7,635 / 7,717 / 7,037 | 13,484 / 13,705 / 15,491 | 16,237 / 11,092 / 12,747 | `quiche-wide`: 7,483 / 7,852 / 7,156 | 25,395 / 9,060 / 8,290 |
| `subway-a` | 8,585 / 11,231 / 13,492 | 14,467 / 14,459 / 20,054 | 18,711 / 24,166 / 21,348 | `quiche-wide`: 8,937 / 11,215 / 11,723 | 9,798 / 12,001 / 14,238 |
| `fast-driving` | 4,114 / 3,953 / 4,147 | 27,329 / 25,182 / failed | 14,230 / 13,099 / 13,812 | `quiche-wide`: 26,575 / 27,329 / 24,723 | 29,213 / 33,374 / 29,557 |
| `city` | 797 / 746 / 739 | 821 / 793 / 738 | 962 / 927 / 914 | `quiche-wide`: 1,067 / 1,115 / 1,021 | 1,142 / 1,188 / 1,041 |
| `fading` | 889 / 835 / 771 | 834 / 877 / 751 | 925 / 993 / 928 | `quiche-wide`: 1,106 / 1,134 / 1,031 | 1,111 / 1,205 / 1,096 |
| `rural` | 4,411 / 3,766 / 3,664 | 4,620 / 3,863 / 3,721 | 4,493 / 4,123 / 3,783 | `quiche-wide`: failed / 4,502 / 4,346 | failed / 6,128 / 5,239 |
| `clean` | 665 / 617 / 603 | 657 / 627 / 608 | 714 / 679 / 660 | `quiche-wide-down`: 777 / 715 / 691 | 853 / 818 / 776 |

On EV-DO, Larkwire failed 16.2 / 10.6 / 15.8% of requests, the best peer 15.1 / 6.5 / 16.8%, and `baseline` 15.7 / 13.4 / 16.2%.

The headline, 0.52, is a mean of ratios of medians. Seed by seed it is 0.49 / 0.47 / 0.48, since the peer that has the best median has some very bad runs. We publish the higher figure.

There is little room under the aim of 0.4: the floors themselves are 0.35 of the best peer's p99.

Older aims on constant links that are still missed: small p99 on `fading` is 0.40 of the best peer's (aim 0.25), and tile p99 is 0.76 there and 0.84 on `rural` (aim 0.75).

## Transfers

| Mbit/s | Larkwire | 0.1.0 |
| --- | --- | --- |
| Down | 254 / 237 / 252 | 29 / 29 / 29 |
| Up | 224 / 240 / 231 | 6.4 / 6.4 / 6.4 |

A trial on a busier machine gave 227 and 237. `larkwire sim` gives that upload 5.4 Mbit/s, which looked like a fault. Its edge is the bare transport, with no memory account to grow the window.

## Faults on one machine

| | Larkwire | 0.1.0 |
| --- | --- | --- |
| Edge killed, p99 in ms | 550 / 563 / 689 | 956 / 956 / 980 |
| Edge paused | 562 / 542 / 574 | 965 / 957 / 974 |
| Backend paused, p99 | 193 / 189 / 192 | 247 / 162 / 185 |
| ... and the slowest | 323 / 329 / 313 | 15,049 / 336 / 15,016 |
| Backend cut off, p99 | 186 / 203 / 191 | 189 / 166 / 326 |
| ... and the slowest | 335 / 334 / 329 | 8,040 / 8,032 / 14,393 |
| 503s after 2 s, in % | 0.04 / 0.04 / 0.04 | 57 / 54 / 54 |
| In doubt of 40,000 after restarts: Node | 4 / 7 / 13 | 3 / 3 / 7 |
| ... gunicorn | 61 / 71 / 101 | 59 / 66 / 76 |
| ... gunicorn with threads | 7 / 12 / 36 | 4 / 12 / 11 |
| ... uvicorn | 7 / 4 / 7 | 1 / 3 / 6 |
| 4,000 payments a second, p99 in ms | 6 / 5 / 3 | 4 / 5 / 15 |
| ... with TLS | 6 / 4 / 3 | 322 / 209 / 6,545 |
| Ledger node lost: longest time with no payment, in ms | 195 / 182 / 184 | 27,672 / 27,641 / 27,710 |
| ... p99 with the client's keys | 440 / 423 / 437 | |
| ... with the app's | 6,641 / 6,484 / 6,645 | |

One request failed, in Larkwire's first run of a killed edge. No payment ran twice, and with `backend_reads_body_first` none of 480,000 was in doubt. The four kinds of server restarted at the same time, and so did the two
releases' ledger campaigns. The third round of restarts was slow for both releases, and Larkwire's shared the machine with a report being made.

## Losing a zone

Edges and phones had machines of 4 cores, and ledger nodes of 8. Each zone was lost in turn, and for 0.1.0 always the one with its primary. No history broke a rule.

| | Survivors busy | Rides' p99 before / caught / after, in ms | No payment, in ms | New payments' p99, in ms | Failover, in s | Failed | In doubt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cut off | 72% | 333 / 734 / 580 | 18 | 726 | 8.7 | 3 | 2 |
| | 78% | 329 / 770 / 588 | 13 | 763 | 8.1 | 8 | 0 |
| | 74% | 320 / 720 / 573 | 21 | 693 | 8.8 | 7 | 2 |
| Power cut | 74% | 316 / 728 / 574 | 18 | 727 | 8.6 | 5 | 5 |
| | 75% | 331 / 746 / 580 | 13 | 738 | 10.7 | 4 | 4 |
| | 78% | 326 / 809 / 588 | 23 | 771 | 8.7 | 6 | 6 |
| 0.1.0, cut off | 78% | 269 / 935 / 796 | 19,964 | failed | 32.5 | 22,565 | 0 |
| | 81% | 265 / 955 / 963 | 19,809 | failed | 21.9 | 12,298 | 0 |
| | 78% | 265 / 874 / 859 | 19,982 | failed | 25.6 | 15,587 | 0 |

Every request that Larkwire failed was a payment caught between its claim and its response. After a cut, most of those were settled when their edge returned. In 0.1.0's first run, 1,439 of the payments that were sent
again at the end were not answered. [Zone names and the early failover](losing-a-zone.md) together took new payments' p99 from over 22 s to 0.73 s.

## The ledger

Each run made 250,000 payments, and all were replayed and ran once. Ranges are over the four machines of edges. Times are in ms.

| | Added p50 | Added p99 | A payment's whole p99 | Primaries' CPU | Gatherers' CPU | WAL, in KB |
| --- | --- | --- | --- | --- | --- | --- |
| Larkwire | 18-30 | 34-60 | 63-146 | 0.47 | 0.16 | 2.03 |
| | 16-26 | 27-42 | 49-100 | 0.45 | 0.15 | 2.03 |
| | 21-26 | 45-50 | 57-81 | 0.48 | 0.15 | 2.05 |
| 0.1.0 | 35-39 | 83-105 | 111-115 | 0.21 | 0.07 | 1.96 |
| | 20-28 | 114-124 | 127-186 | 0.16 | 0.07 | 1.95 |
| | 29-30 | 165-175 | 173-203 | 0.19 | 0.07 | 1.94 |

"Added" is a difference of percentiles, so one noisy machine has both the lowest added p99 and the highest whole one. Three primaries make three times the commits of one, the likely reason why their CPU doubled.
0.1.0 ran under Patroni 4.1. Two earlier tries are left out: in one the machines started 10 s apart, and in the other 0.1.0's cluster had not started.

SQLite added 3.5 / 3.8 / 3.2 at p50 and 15.6 / 17.4 / 15.6 at p99. 0.1.0 added 3.4 / 3.3 / 3.4 and 16.4 / 15.0 / 17.0.

## The phone

| | Larkwire | 0.1.0 |
| --- | --- | --- |
| CPU for a request, in µs | 303 / 350 / 336 | 423 / 503 / 484 |
| Thousands of instructions in all | 347 / 345 / 341 | 466 / 457 / 466 |
| ... in QUIC and HTTP/3 | 115 / 113 / 112 | 184 / 177 / 184 |
| ... in QPACK | 45 / 46 / 45 | 57 / 58 / 58 |
| Compact blocks' time over ls-qpack's | 0.92 / 0.87 / 0.88 | 1.03 / 0.99 / 1.01 |
| Standard blocks' | 0.62 / 0.58 / 0.58 | 0.59 / 0.54 / 0.55 |
| Chromium's packets on `city` | 955 / 974 / 1,015 | 4,338 / 4,540 / 4,556 |
| ... with `standard` | 513 / 521 / 636 | 545 / 665 / 634 |

An event stream took 312 packets with 0.1.0 when it was last measured. That release has no such test.

**Chromium failed a fetch.** The first try of `interop/battery.py` gave no figures for that reason. The figures are from the second, and 120 more runs with Chromium's network log caught two more failures, both on seed 22.
After a loss, Chromium probes from a new port, and closes its connection if that succeeds while it is idle. It then gives a new handshake 4 s, in which it sends five datagrams. Both failed handshakes got no answer,
and with that seed the link drops exactly the first five datagrams of its ninth client. We take that for the cause, and no edge can answer what never arrives. The first failure kept no log.
