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
