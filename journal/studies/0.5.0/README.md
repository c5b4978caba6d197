# Studies of 23a23d1e (0.5.0)

They were made by models, on a shared and busy 32-core machine. No person has checked them. The patches are rough experiments, written for
this project. Each applies to 23a23d1e, and its switches are environment variables. [worst-bugs.md](worst-bugs.md) and [design-review.md](design-review.md) are two more studies.

## 1. The edge's cost (edge-cost.patch)

One worker with a cache, 400 phones on `city`, tiles of real sizes. One program ranged from 286 to 407 µs a request within the hour, so levers ran side by side. 1% is noise.

On loopback nginx sends 3 packets a request and takes 358 to 378 µs. With an MTU of 1,500 it sends 21 and takes 491 to 528. So the edge is at 0.73 to 0.77 of it, and not 1.03 to 1.08.

| Of 320 µs | |
| --- | --- |
| Kernel: UDP sends 41, sleep and receive 17, backend 11, faults 10 | 79 |
| Driver and worker 45, tokio 18 | 63 |
| QUIC: building 35, ACKs 13, receiving 10, parity 6 | 64 |
| QPACK 27 (16 for responses' heads), HTTP/3 14, server 5 | 46 |
| Proxy 17, cache 15, backend client 12 | 44 |
| AES-GCM 15, the rest 9 | 24 |

A request of 24.6 kB is 22 packets out in 4.75 sends, 5.3 datagrams in, 0.9 sleeps, 7.8 visits (3.3 send nothing) and 92 allocations. A hit's body is copied twice, and a miss's five times.
**The code runs cold:** samples fall on 781 pages, and a first send after a sleep of 2 ms takes 13 to 23 µs, against 5 in a row.
**The roofline** is 73 µs: sends 24, waking and receiving 15, AES with one copy 21, backend 11, new pages 2. A bare program with that traffic takes 109 to 113, or 0.22 of nginx.

| Lever, by itself | Switch | Saved, % | Price |
| --- | --- | --- | --- |
| A short way for GETs, hits and misses | `LW_LEAN=1 LW_HIT=1` | 16 to 18 | A bound: no routes, limits or retries, and it fails responses with no length |
| For hits alone | `LW_HIT=1` | 1 | |
| Wake every 4 ms; 8; 16 | `LW_BEAT` | 12; 24; 32 | small p50 +3, +9, +21 ms; p99 219 to 246 at 4 ms |
| A profile-guided build | | 9 to 10 | |
| Huge pages | `MIMALLOC_ALLOW_THP=1` | 7 | 8 to 20 MiB a worker |
| Plain heads for bodies over 2 kB | `LW_HEAD=2000` | 3 | 0.3% more bytes. It drops never-indexed marks, which must stay |
| All bursts on one grid | `LW_TICK=8` | 3 | small p99 +2 to 7 ms. Watch `rural` |
| The grid, longer bursts and lazy ACKs | `LW_LONG`, `LW_LAZY`, `LW_ACKS` | 5 to 6 | tile p50 +5% |
| Packet trains; GFNI parity; prefetching code; held ACKs | | 0 each | |
| No repair, for reference | `LW_NOREPAIR` | 7 | small p99 443 against 252 |

Together, waking every 2 ms: 0.43, 0.49 and 0.41 of nginx with caches, 0.46 without, 0.38 with 1,600 phones, 0.64 in rush hour, and 0.73 on small requests alone. Small p99 was 227 against 219, and nginx's 1,733.
At 4 ms it is 0.35 to 0.38. Leaving out any one of the short way, the build or the grid gives 0.49 to 0.51. Plain heads for all responses took an idle phone from 34 KiB to 24.
AF_XDP and io_uring were not tried, and our own part of the sends is 8%. None of the project's tests ran on the patch.

Where it goes: `server/src/dispatcher.rs` offers the decoded fields to a synchronous handler. `head.rs`, `routes.rs` and `cache/` stop scanning them separately. `backend/http1` becomes a state machine on the worker's poller,
with deadlines in `driver/timers.rs`. Payments, writes, TCP clients, and HTTP/2 and TLS backends can keep the tower service. QUIC, repair, the scheduler and tokio stay.

## 2. Storms and a failure at peak (overload.patch)

76 runs with 21 million requests had no wrong or unfinished answer, and no key ran twice. In a soak of 15 minutes memory came back. Most runs had one worker for each edge.

| One of three edges is lost, at this CPU | Small p99, s | Tile p99, s |
| --- | --- | --- |
| 54 to 68% | 0.2 to 0.8 | 0.9 to 3.0 |
| 69 to 81%, five runs | 0.5 to 1.1 | 6 to 17 |
| Three of those, with tiles queued and no ration (`LW_DEFER`, `LW_NO_RATION`) | 0.2 to 0.9 | 1.1, 1.7, 3.0 |
| A fourth, probably on a starved host | 0.5 to 1.0 | 26 |

Three of the five had not recovered after 30 to 40 s. The causes, partly from reading:

1. `review_ration` (`server/src/request_queue`) takes 512 waiting packets for lateness, and a worker that is merely full hovers there.
2. The ration is all or nothing for tiles. The worker falls to half its CPU while it refuses tens of thousands that it has decoded.
3. `Call::recover` sends each shed request to the other edge, which tips in turn. Retries grow from 7,000 to as many as 228,000.
4. Repair is paused meanwhile.

At three times the peak, no ration gives payments a p99 of 9.4 s against 1.7, so the prototype must not ship as it is. Rides that a phone holds back then take 8 s.

- **A storm** of 1,875 cold phones a worker has a floor of 1.5 to 2 s for small requests, and 4.3 s for tiles. 0.5.0 takes 1.2 to 3.4 and 3.7 to 5.9. With handshakes first (`LW_HELLOS_FIRST`) it is 1.8 to 2.1. Queueing 3,750 phones' tiles took 480 MiB against 300.
- **Rides behind tiles.** The edge takes an unmarked tile for bulk (`urgency.rs`, `judge`), and the client's `ShedRequests::line` takes it for interactive.
- **A slow origin.** Tiles get 768 places for each backend and worker, and a refusal's `Remedy::BackOff` is outside the retry budget. `backend/pool.rs:203` renames it `edge_busy`.
- **Many phones.** 30,000 connections at 4% of rush hour took 2.5 cores and 28 KiB each. `fleet` spends 22% on reading packets, 19% on calls and bodies, 12% on the link, and 12% on timers.

## 3. Floors of the link (tail.patch)

Virtual time, whole trips of the held-out apps, 200 phones, three seeds. Ratios are geometric means over `city` and five recordings. An ideal sender has 0.58 of today's small p99 (0.73 with today's handshake),
0.68 of its tile p99, and 0.79 of a screen's. On `city`, a connected phone's small p99 is 185 ms, over a floor of 162, and on `airport` 306 over 205. With no tiles and no loss, small p99 falls by only 9 to 23%: the rest is handshakes and stalls.

| Lever, by itself | Switch | Screen p50 / p99 | Notes |
| --- | --- | --- | --- |
| A wider allowance for jitter, on jittery links | `JSTEEP=5` | 0.78 / 0.79 | Dense packets take nearly the same delay, so `Delay::jitter` is too small. Each setting failed two of 93 tests |
| A saved ticket | `TICKET=1` | 0.99 / 1.00 | A restart's answer 0.5. With a new address that is lost, unless reads run unproven (`ANYADDR`: 144 / 586 ms) |
| A remembered rate, at 350 ms | `RESUME=1` | first screen 0.76 | Nothing at 120 ms |
| Bulk on both paths | `STRIPE=2 BULKONLY=1` | 0.82 / 0.73 | The second network carries 37 to 50% |
| Vector tiles coded in columns | `study/columns` | 0.80 / 0.84 | 0.71 of gzip on 162 real tiles. A tile server's job |
| Base layers first | `SPLIT=0.1` | 0.44 / 0.45 to a usable map | The renderer's job, and worth a paragraph in the guide |
| zstd with a dictionary | | 0.94 / 0.96 | |
| Small bodies coded against earlier ones | | 1.00 | Small p99 0.96, and it opens an oracle |
| Parity through a burst; a full queue | `FEC`; `FILL` | 1.07; 0.93 at p99 | The second takes small p99 to 1.8 |

Thirty added lines let rustls 0.23.49 resume in a new process from 611 saved bytes. 0.24.0-dev.4 restores a ticket only in its own tests. Sealed tickets with early data worked at another edge only through a hidden test function.
A payment in the first flight halves its wait, but no refusal would then prove that it did not run. Of a 35-byte header block, 25 bytes are random IDs, and sending no headers at all gives 0.97.

## 4. An app and a fleet, tried as a new user would

Mostly single runs, on `city`. Offers took 67 / 343 ms, and none was lost in a tunnel of 12 s. A watched car's position was 75 ms old at p99, so datagrams are not needed.

| Offers in the 15 s after an edge is killed | Never shown | Shown after 5 s |
| --- | --- | --- |
| The app reopens its stream, as the guide says | 136 of 193 | 0 |
| With `Last-Event-ID` and a mailbox | 23 of 318 | 143 |
| With heartbeats every 4 s too, at 28 packets a minute against 6 | 0 of 193 | 4 |

- A new address delays an idle driver's offer by up to 18 s. A backend sees a vanished phone as connected for 80 s. Of 5,000 long polls, 1,024 were held, and other reads on that route failed.
- After two minutes with no fault, 52 of 100 phones had their stream at one edge and their requests at another. On a clean link none had.
- A download of 100 MB with an ETag failed at a kill, and in a take-over. `crates/mobile/src/lib.rs:399` turns off the retry of an upload of 9 MB that states its length.
- With the interceptor's filter off, every payment and position fails. A change to plain OkHttp ran a paid write twice. A request that times out has no metrics.
- A backend with a call that reports or fences a key settled 164 of 165 doubts in 1.8 s.
- With a region silent, own keys that hash there took 72 s to fail. Twenty riders were charged and got unknown after 74 s, while their edge held the receipts.
- A shield took the origin's share from 42% to 20%, but purging the edges before it left all ten stale.
- Rolling five changes over three edges failed none of 23,000 requests. Eight faults of Patroni under 40,000 payments failed none.
