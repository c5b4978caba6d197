# Where the time goes

**The question for many machines.** One machine drives about 17,000 phones. With 400 edges on their own machines and one ledger, is the slowest edge slow because it is busy, because its machine is slower, or because it waits for the ledger?

## The run

    bench/zones/zones.py ledger ...                          # on three machines
    bench/scale/machines.py site FOLDER --phones 1700 --seconds 75 --start TIME --seed N --ledger URLS --tls FOLDER
    bench/scale/machines.py table FOLDER

**It has all 400 edges, but 680,000 of the 3 million phones,** and each edge has one worker. The pool lends 2,048 cores at most, and phones cost twice what their edge does. The run took 1,624: four for each edge with its phones and backend, and three machines of eight for three replicated shards. Payments ran at 65% of the target's rate.

Phones make whole trips on `city`, with real tile sizes and no `priority` header, and every answer is checked. They reach their edge on loopback, since the machines' network carries only a few hundred Mbit/s. So each has one edge, and no machine is killed here. The machines are virtual and share hosts: the same work took from 55 to 276 ms on them. Each build ran once.

**The limits.**

- *Waits:* the link's floor, which is each request's bytes on that phone's link, with no loss, handshake or edge.
- *CPU:* 85 µs an answer. A request of 22 packets has a roofline of 73: sends 24, AES with one copy 21, waking and receiving 15, the backend 11 and new pages 2. Here one has 40 kB on the link, or 28 packets, which raises the first two to 57.

## Before the new data path

This is a plain build of 6516b463, which has the data path and the overload rules of 0.5.0.

**An edge needed 65 s of CPU for work whose limit is 19 s, or 3.5 times as much.** The 75 s of requests took the median machine 79 s, and the last one 107.

There were 400 edges, 680,000 phones, 87,825,166 requests, 923,253 answers a second, 6,474 payments a second, 447 failed or unfinished, 0 wrong.

| All requests, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A launch's first answer | 342 | 2032 |
| A restart's first answer | 328 | 1729 |
| Small requests | 179 | 23245 |
| Small requests, once connected | 166 | 25311 |
| Payments | 270 | 1804 |
| Tiles | 1408 | 26620 |
| The link's floor for small requests | 132 | 155 |
| The link's floor for tiles | 860 | 2310 |

| By machine | Half | 90% | The last |
| --- | --- | --- | --- |
| The edge is ready, ms | 5112 | 5297 | 5714 |
| 99% of launches have an answer, ms | 758 | 1994 | 18530 |
| Small requests' p99, ms | 3363 | 26362 | 72024 |
| Payments' p99, ms | 1056 | 2090 | 58229 |
| Tiles' p99, ms | 11821 | 36307 | 43844 |
| The last answer, s | 79 | 90 | 107 |
| The edge's CPU for an answer, µs | 298 | 518 | 856 |

| Means, by small requests' p99 | The first 90% | The last 10% | The last |
| --- | --- | --- | --- |
| Computing, % of the edge's core | 51 | 37 | 34 |
| In the kernel, sending and receiving, % | 24 | 21 | 18 |
| Of that, passing packets to the phones on loopback, % | 8 | 8 | 4 |
| Waiting for the disk, % | 0 | 0 | 0 |
| Waiting for the host to run it, % | 8 | 41 | 55 |
| Waiting for packets and timers, % | 18 | 4 | 0 |
| Answers a second | 2435 | 1165 | 679 |
| CPU for an answer, µs | 325 | 523 | 770 |
| A fixed piece of work, ms | 114 | 131 | 202 |
| The phones' CPU, % of a core | 169 | 120 | 130 |
| Requests that phones started late | 1561 | 16758 | 86702 |
| Packets that found the edge's socket full | 12 | 5784 | 231347 |
| The edge's memory, MiB | 1595 | 1126 | 879 |
| Small requests' p99, ms | 5898 | 40926 | 72024 |

| Medians, by how busy the core was | Machines | Small p99, ms | Tiles' p99, ms | Retries |
| --- | --- | --- | --- | --- |
| 50 to 70% | 42 | 428 | 2935 | 0 |
| 70 to 80% | 82 | 462 | 2974 | 0 |
| 80 to 90% | 169 | 4563 | 13083 | 70045 |
| 90 to 97% | 84 | 19292 | 31310 | 76422 |
| 97 to 100% | 23 | 43319 | 39682 | 66227 |

**The first 90% were computing.** The edge's own code took half of its core, and the kernel a quarter. None waited for a disk.

**The last ones had slower machines.** Their hosts ran other work for 41% of the time, which also made each answer dearer. The ledger was not the cause: payments' p99 rose far less than that of other small requests, and the first ledger machine used 3 of its 8 cores.

**But the tail is our own doing.** Up to 80% busy, an edge is as good as a quiet one. Between 80 and 90% its small requests take ten times as long, while its core is idle for 15% of the time and its phones retry 70,000 times. No fault is needed: the launches and a few percent of stolen time tip it. The 447 failures were all refusals for overload.

**Two smaller waits.**

- On calm machines a payment takes 215 ms, and another small request 147. With a SQLite file on the same machine it takes 150. So two commits cost 65 ms here, over tunnels whose round trip is 2 ms at best.
- 400 edges that start in the same second need 5 s to be ready, where two need 0.9. A third of them gave up waiting for the ledger's login, and began without it.

**What to do, in this order:** take the cliff at 80% away, give each edge less to do, and spare a restart its second round trip.

## After the new data path, the overload controller and saved tickets

This is a plain build of a0f9b290 with `saved-tickets`, on the same requests and on other machines of the same pool. Their hosts took 8% of the time, against 11% in the first run.

**An edge needed 61 s of CPU for work whose limit is 19 s, or 3.3 times as much.** The median machine ended after 78 s, and the last one after 107.

There were 400 edges, 680,000 phones, 87,825,166 requests, 1,060,813 answers a second, 6,474 payments a second, 2,008 failed or unfinished, 0 wrong.

| All requests, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A launch's first answer | 353 | 2239 |
| A restart's first answer | 177 | 774 |
| Small requests | 178 | 2157 |
| Small requests, once connected | 169 | 2619 |
| Payments | 618 | 2161 |
| Tiles | 1121 | 13304 |
| The link's floor for small requests | 132 | 155 |
| The link's floor for tiles | 860 | 2310 |

| By machine | Half | 90% | The last |
| --- | --- | --- | --- |
| The edge is ready, ms | 5087 | 5145 | 5488 |
| 99% of launches have an answer, ms | 895 | 1724 | 22626 |
| Small requests' p99, ms | 852 | 1784 | 70189 |
| Payments' p99, ms | 1604 | 2241 | 19841 |
| Tiles' p99, ms | 3840 | 18858 | 42598 |
| The last answer, s | 78 | 84 | 107 |
| The edge's CPU for an answer, µs | 277 | 332 | 444 |

| Means, by small requests' p99 | The first 90% | The last 10% | The last |
| --- | --- | --- | --- |
| Computing, % of the edge's core | 51 | 52 | 33 |
| In the kernel, sending and receiving, % | 24 | 23 | 17 |
| Of that, passing packets to the phones on loopback, % | 8 | 7 | 3 |
| Waiting for the disk, % | 0 | 0 | 0 |
| Waiting for the host to run it, % | 6 | 24 | 58 |
| Waiting for packets and timers, % | 19 | 3 | 0 |
| Answers a second | 2694 | 2271 | 1402 |
| CPU for an answer, µs | 280 | 333 | 357 |
| A fixed piece of work, ms | 116 | 138 | 159 |
| A round trip to the ledger, ms | 41 | 41 | 26 |
| The phones' CPU, % of a core | 183 | 187 | 120 |
| Requests that phones started late | 1192 | 27829 | 162679 |
| Packets that found the edge's socket full | 0 | 939 | 35565 |
| The edge's memory, MiB | 1630 | 1542 | 1283 |
| Rides' p50, ms | 180 | 579 | 6279 |
| Payments' p50, ms | 591 | 1032 | 3903 |
| Small requests' p99, ms | 897 | 12495 | 70189 |

| Medians, by how busy the core was | Machines | Small p99, ms | Tiles' p99, ms | Retries |
| --- | --- | --- | --- | --- |
| 50 to 70% | 66 | 696 | 2920 | 142 |
| 70 to 80% | 103 | 734 | 2984 | 440 |
| 80 to 90% | 105 | 872 | 4182 | 5582 |
| 90 to 97% | 76 | 1106 | 11444 | 13101 |
| 97 to 100% | 50 | 2630 | 24445 | 25212 |

Since the machines differ, this compares like with like. Each cell is a median, before and after.

| Time that the host took | Machines | Small p99, ms | Tiles' p99, s | CPU for an answer, µs |
| --- | --- | --- | --- | --- |
| Under 2% | 111, 125 | 461, 720 | 3.0, 2.9 | 265, 258 |
| 2 to 10% | 163, 172 | 774, 833 | 8.2, 3.9 | 290, 285 |
| 10 to 20% | 53, 49 | 10,772, 1,044 | 20.1, 9.9 | 334, 284 |
| 20 to 35% | 36, 41 | 19,669, 1,306 | 29.7, 16.2 | 417, 302 |
| More | 37, 13 | 34,472, 12,247 | 38.9, 27.1 | 503, 317 |

**The cliff is gone.** The fleet's small p99 went from 23 s to 2.2, and it gave 15% more answers a second. A restart's typical first answer went from 328 ms to 177.

**A calm edge is hardly cheaper:** 258 µs against 265, on machines that ran the fixed piece of work 11% slower.

**Two things were worse.**

- *Payments took 618 ms at the median, against 270.* That is all of the rise in calm machines' small p99, since their rides had 446 ms against 457. Edges logged at least 1,670 times that a ledger server had not answered in time, 1,182 of them for the third machine, which used 1.3 cores against 2.9 in the first run. A stalling host would explain that, but its stolen time was not recorded, so a fault of ours is not ruled out. With two edges, on a slightly earlier commit, a payment took only 30 ms more than a ride.
- *2,008 requests failed, against 447.* Of those, 1,812 were refused as `route_busy`, which the first run never saw. 43 ended as unknown.

**A small run found a bug first.** One edge at 1.1 times its peak held payments for 21 s, because the phone rationed those whose key it draws (F2440). It was fixed before this run.

## What stands in the way

The edge is at 3.3 times its limit, and the aim is twice.

- **The kernel alone takes the whole limit.** It has a third of the edge's time, or about 90 µs an answer. A third of that is loopback's delivery to the phones, which a real edge does not pay.
- **The proxy is no longer the place to look.** Routes, the cache and the backend's client are 7% of an answer ([short-way](short-way.md)). The rest of our own half is QUIC, and waking with cold caches.
- **Fewer sends cost waits.** One grid for all bursts saved under 1%, and longer bursts saved 3.7% for a longer queue ([fewer-sends](fewer-sends.md)).
- **The tail is machines that lose a fifth of their time or more.** Here their phones had no other edge to go to. A run in which they do needs a network that carries the tiles, or several edges on each machine.
