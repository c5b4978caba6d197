# Three studies of 976cd9b

Models made these studies of 0.3.0 and wrote their prototypes, on a shared 32-core machine. No person has checked them. The prototypes
are rough experiments, kept as patches so that no build or linter takes them for the product.

    git worktree add ../study 976cd9b && git -C ../study apply "$PWD/journal/studies/tail.patch"

Each applies to 976cd9b by itself, and its switches are environment variables. That of the ledger adds two crates of their own. The
recordings are not in this repository: [recordings.md](recordings.md) names their sources.

## 1. Where the tail comes from ([tail.patch](tail.patch))

Unless said otherwise, these are in virtual time, with 300 phones, one seed, `city`'s delay and 8% loss. A ratio is the geometric mean over the first six
recordings, and 0.05 either way is noise.

The slowest 2% of small requests, in mean ms. The rest is the base round trip, other downlink traffic and time in the sender. The edge adds 3 ms at the median.

| Link | Total | Radio stall | Behind tiles | Uplink queue | Loss and repair |
| --- | --- | --- | --- | --- | --- |
| `steady-city` | 341 | 28 | 113 | 0 | 66 |
| `verizon-lte` | 1,321 | 750 | 276 | 12 | 115 |
| `fast-driving` | 2,684 | 802 | 25 | 1,582 | 142 |
| `att-driving-2016` | 3,733 | 2,496 | 474 | 448 | 160 |
| `subway-a` | 4,345 | 1,769 | 1,412 | 391 | 189 |
| `evdo-driving` | 16,949 | 3,454 | 4,272 | 2,197 | 551 |
| `city` | 215 | 1 | 12 | 1 | 70 |

On `fast-driving` the uplink's queue is 810 ms of tile requests, 604 of small requests and their copies, and 168 of acknowledgements.

| One path, each by itself | Switch | Small p99 | Price |
| --- | --- | --- | --- |
| The link's floor | | 0.63 | |
| Both ends see the radio's queue at once (it cheats) | `SEEUP`, `SEEDOWN` | 0.84 | tile p99 1.31 |
| A window of at most 30 kB | `WCAP` | 0.89 | tile p99 2.29 |
| A pan costs the bytes of one request (it cheats) | `TINYREQ` | 0.94 | |
| A tighter queue target | `EXTRAQ` | 0.96 to 0.98 | tile p50 1.12 to 1.33 |
| ECN in L4S's manner | `CE`, `PRAGUE` | 0.97 | tile p99 1.17 |
| A timestamp and an ACK for each packet | `ACKN` | 1.01 | |
| A sliding-window code | `FEC` | 1.00 | tile p99 1.07, bytes 1.20 |
| Only the latest position is sent | `LATEST` | 1.04 | |
| A pan cancels stale tiles | `CANCEL` | 0.99 | other tiles' p99 falls by 7 to 45% |

No signal helps much, since what blocks a small request entered the radio's queue before the stall could be known.

| Urgent frames copied to a second path (`MP`) | Small p99 | On ten pairs recorded together | Bytes added | Second radio awake |
| --- | --- | --- | --- | --- |
| Always, one copy | 0.20 | 0.13 | 2.8% | 100% |
| When an ACK is 40 ms overdue, two copies | 0.23 | 0.15 | 3.1% | 94% |
| 250 ms overdue, and a radio that takes 260 ms to wake | 0.29 | 0.24 | 0.9% | 65% |
| Always, on Wi-Fi that is up half the time | 0.61 | | 3.0% | 100% |

Eight of the pairs were chosen for a bad first path, and their baseline never leaves it. Both flatter the ratio. By a model, a fleet whose phones have two paths 11, 50 or 90% of the time
gets 0.96, 0.75 or 0.35. On `walk-out` nearly all slow requests waited for a handshake on dead Wi-Fi.

| From the first dial on `city`, p50 / p99 in ms | Small request | 40 tiles |
| --- | --- | --- |
| A chain of 2 KB | 294 / 740 | 742 / 1,286 |
| A chain of 4.1 KB | 430 / 874 | 882 / 1,515 |
| The same, compressed to 3.0 KB | 427 / 876 | 873 / 1,423 |
| The same with a saved address token (`TOKEN`) | 297 / 724 | 757 / 1,280 |
| The same with the hello at 0, 8 and 32 ms (`HELLO3`) | 300 / 611 | 738 / 1,215 |
| 0-RTT and three hellos, by a model | 162 / 353 | 592 / 998 |

- Real sockets added about 30 ms at p50, and up to 370 at p99. Merely setting `urgent_handshake` made `rural` worse.
- Carrying the header table over saves 6 to 20 ms, and is not worth building. A remembered rate saves tiles about 30 ms.
- rustls 0.23.49 cannot write a client's ticket out. 0.24.0-dev.4 can, but reads one back only in its own tests. Both refuse early data with stateless tickets.
- On real sockets, outages of 12 and 40 s failed 21 and 74% of open requests, and none with a silence limit of 60 s.
- With no `priority`, capping small responses at 1,100 bytes took their p99 from 1,697 ms to 180. To see that cliff, take `priority` out of the reference workload and make its quotes 3 kB: 586 ms against 188.

## 2. The edge's cost ([edge-cost.patch](edge-cost.patch))

One worker, 400 phones on `city`, the reference workload, loopback. In µs a request, three runs in turn: Larkwire 124, 133, 141; nginx 128, 123, 128;
nginx with a cache 111, 118, 121; the floor 37, 41, 45. Later runs gave 1.3 of nginx. With the same load spread over 1,600 phones it was 0.70, with nginx near saturation.
A handshake takes a fifth of nginx's CPU, and a busy phone a ninth of its memory.

The kernel takes 41%: UDP sends 14, backend I/O 11, and opening and closing backend connections 9. QUIC takes 14, QPACK and HTTP/3 10, copies and the
allocator 10, the driver 9, the proxy 7, the ledger's thread 5 and cryptography 2. A request is 2.9 packets in and 6.75 out, in 2.6 sends.

**The roofline** is 2.3 µs of AES, 22 of sends, 4 of receives and 15 for the backend: 43 in all, or 26 with a cache. A send costs 7 to 10 µs, for one packet or five.
Loopback overcharges the edge by about 8%, and nginx by 2%.

| Lever, by itself | Switch | CPU saved |
| --- | --- | --- |
| Plain reuse of backend connections for writes | `LW_REUSE` | 13% |
| A warm tile cache with no bound or checks | `LW_CACHE` | 10% |
| Pacing in bursts of 15 ms, for 3 ms of small p99 | `LW_BURST` | 4% |
| Huge pages, for 15 MiB a worker | | 4% |
| A profile-guided build with fat LTO | | 3%, or 10% with no loss |
| Fewer acknowledgements | `LW_ACKT` | 1 to 4% |
| All of those but the build | | **30%: 0.79 of nginx** |
| Sends handed to an uncounted thread, a bound for kernel bypass | `LW_OFFLOAD` | 14% |
| A lean request path and compact connection state | not built | 15 to 22%, estimated |
| Waking every 4 ms; no repair from the edge | `LW_BEAT`, `LW_NOREPAIR` | 4% for 30 ms of p99; 6% for twice the p99 |
| LTO alone, `sendmmsg`, io_uring | | nothing |
| aws-lc-rs; an `h2c://` backend | `LW_AWS` | 2 to 5% worse; 6 to 11% worse |

At twice its peak 0.3.0 keeps 60 to 70% of its answers, and 81 to 89% with reuse. Small requests are 18% of the load and are never shed, and each costs about three tiles.

### Reusing connections for writes ([write-pool.patch](write-pool.patch))

1,200 PUTs a second on one worker, medians of four runs.

| Variant | µs a PUT | What goes wrong |
| --- | --- | --- |
| 0.3.0 | 352 | |
| No probe | 335 | F173 returns: aiohttp read 0 bytes |
| Plain reuse | 209 | 75 of 150 answers were wrong, with Python's `http.server` |
| Probe, then reuse | 255 | 7 of 18,389 writes got a true 502 over eight reloads of uvicorn, against 0 or 1 |

A server that leaves a body unread can take it for a request, and so put answers out of step. Reuse only at a backend that passes a check: an `OPTIONS` with a
body and then one without get equal statuses. That singled out `http.server` among eight servers. That tries only one handler, and a phone chooses the body. So also reuse a connection only if no part of its
body could pass for a request line. The prototype lacks both checks, and payments kept their new connection in it.

## 3. Another engine for the ledger ([ledger-prototypes.patch](ledger-prototypes.patch))

Three nodes and the load shared two cores, with small data sets and no TLS or expiry. So the waits mostly measure queueing.

| | A majority of three RocksDB stores, with no leader | raft-rs on RocksDB | MongoDB 8.0 |
| --- | --- | --- | --- |
| Granted twice of 2,000, after a lagging node, an outage and one old disk | 0 | 2,000 | 2,000 |
| Longest gap when a node is killed; paused | 30 ms; 38 ms | 0.4 s; 0.6 s | 1.2 s; 4.5 s |
| 5,000 a second from 8 edges, p50 / p99 in ms | 11 / 21 | 15 / 25 | peaks near 1,400 |
| The same from 400 edges, saturated | 417 / 737 | 51 / 231 | |
| CPU a payment on the busiest node | 44 µs | 37 µs | over 600 µs |

An old disk is outside the fault model of Raft and MongoDB, so each would need a guard like ours. FoundationDB, CockroachDB and TiKV could not be installed, and etcd is meant for 8 GiB.

The design with no leader treats every start as amnesia. Catching up is not enough: a model checker found a double run unless answers also carry each store's run number. With
those, one key ran at most once in 13 million states. The prototype has no takeover, heartbeats or expiry.

**PostgreSQL stays.** That design would remove failover and about 11,000 lines. But it is a database of our own, untested past 2 million keys. No known bug is in a plain
three-node shard, and drawn keys already steer round a failover in 0.2 s. Look again if a plain shard ever loses a payment.
