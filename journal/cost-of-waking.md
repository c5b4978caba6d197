# What is left of an edge's CPU

[handshake-storms.md](handshake-storms.md) has the cause of the slow storms.

**Problem.** On whole trips an edge took about nginx's CPU, with or without a cache, and nobody knew why the cache saved nothing.

**Method.** As in [the last search](cost-of-whole-trips.md): variants ran at once on `city`, one worker each, and swapped cores. Every answer was checked. Like variants differ by 1 to 3%.

## Profile and roofline

cbce79b with 300 phones, under `perf`: 420 µs an answer of 49 kB, 424 with a cache, and 405 for a caching nginx.

| Stage | µs | Of which no design of ours can spare |
| --- | --- | --- |
| 9.5 UDP sends. Waking the phones' process over loopback is 36 of it | 106 | 60: 2.2 sends of copies and acknowledgements, and 3.1 bursts of 16 ms |
| Sleeping and waking, 0.86 times | 25 | 25 at a beat of 2 ms |
| 7.6 datagrams in: the kernel, and then our code | 11 + 54 | 6 |
| Building 35 packets | 68 | 28: cryptography 13, and one copy from cold memory 15 |
| The backend's system calls | 32 | 32 |
| The request in our code: headers both ways, the proxy, one copy | about 50 | |
| The ledger's thread | 11 | 11 |
| The driver, timers, handshakes and the rest | about 63 | |
| All | 420 | 162, or 0.4 of nginx |

So 0.65 of nginx leaves 100 µs for all of our own code, which takes over twice that. No function of it has 2%. A beat brings about one request, so its code is as cold as its data.

**Why the cache saves little.** The whole exchange with a backend on the same machine is about 12%, and hits are two answers in five, so 5% is the most that they could save. The profile with a cache has 2.3% less under `backend`
and 2.3% less in system calls, which overlap. Against that stand a task, a second read and a second copy for each miss, and a search for each request. The bytes must still be sent, acknowledged and repaired. A cache spares the origin, not the edge.
A ready head could spare a hit only `Entry::respond`, which is 0.3%, since each connection codes its heads against its own table. It was not built.

## Each lever by itself

| Change | CPU saved, % | Price | Kept |
| --- | --- | --- | --- |
| [Bursts of 16 ms](long-bursts.md) | 9, 6, 11 | there | yes |
| [Sparse acknowledgements](long-bursts.md#acknowledgements) | 1, -3, 4. On top of the bursts 0, 2, 1 | tile p50 1% | yes: phones also send 28% fewer datagrams |
| Waking every 4 ms, not 2 | 8, 9, 5. With 500 phones 8 | 2 to 4 ms on small requests' p50 | no |
| Huge pages | 2.5. With 500 phones 3 | 14 MB a worker | as a switch, as before |
| A short way through repair for bulk packets, and for ranges that come in order | -1 | | no |
| [Packing idle connections](idle-connections.md) | -2; -0.5 by the profile | | yes |

A wake-up costs about 50 µs, and so the beat is the largest lever left. It stays at 2 ms: a longer one saves CPU only while a worker has some to spare, and every small request pays for it.

**Wrong guesses.** We expected acknowledgements to matter as much as sends. Most of their cost is for each packet that they name, and does not depend on how many frames do so.
We also expected page faults to explain the cache. They are 0.3% with it, and 0.7% without.

## Overload and storms

These ran on 8 to 14 idle cores, one run each, with [switches](studies/overload-switches.patch) on b35d42da. The worker's peak was 10,287 answers a second, and 0.3.0's 9,269.

| Load | Design | Answers a second | Small refused | Their p99 in the second half, ms |
| --- | --- | --- | --- | --- |
| 4 times | Today's, on 14 cores | 6,773 | 12% | 600 |
| | Repair never paused for shedding alone, on 11 | 5,236 | 32% | 813 |
| | A ration that ends only at 40% idle, on 11 | 5,071 | 33% | 818 |
| | Both, on 10 | 5,745 | 28% | 748 |
| | Both, and rounds of 12 ms, on 10 | 6,240 | 22% | 644 |
| 3 times | Both | 5,562 | 0.1% | 376 |
| Twice | Today's | 10,317 | 0 | 1,025 |
| | Repair never paused for shedding alone | 5,201 | 0 | 351 |
| Twice its own | 0.3.0 | 10,911 | 0 | 994 |

With cores enough for the phones, the [36 s seen earlier](rationing.md#not-shown) did not come back. No variant won at four times, though they had fewer cores. At twice the peak there is a real trade: repair cuts the wait to a third
and the answers to a half, nearly all of the loss in tiles. We left it paused.

In `storm --workers 1`, 7,500 phones arrive in 4 s at a worker that is already 80% busy. The p99 in s:

| Design | Newcomers | Residents |
| --- | --- | --- |
| Today's | 7.2, 6.6, 7.0, 7.1 | 1.7, 1.9, 2.3, 2.0 |
| 0.3.0 | 4.5 | 1.8 |
| Handshakes get half of each turn, not 1 ms | 3.2 | 2.8 |
| Repair never paused for shedding alone | 3.7 | 1.5 |
| Only 2 tiles start in a turn while handshakes are late | 8.2, 4.6 | 3.0, 1.8 |
| Only 8 | 6.9, 3.2 | 1.7, 1.8 |
| Only 8, and no Retry for lag | 7.2, 22.0 | 2.2, 1.0 |

Runs of one design differ as much as the designs do, and the clearest gain for newcomers came from the residents. Nothing was changed, and why 0.3.0's one run was quicker is not known.

## Result

f89205a3 with the decoder's count unboxed, three runs on an idle 32-core machine. The overloads ran on 14 of its cores at the same time as the rest.

| | Default build | Profile-guided | Peer |
| --- | --- | --- | --- |
| µs an answer, no cache | 405, 417, 407 | 372, 395, 381 | nginx 359, 390, 384 |
| With a cache | 407, 415, 412 | 373, 408, 390 | nginx 401, 415, 404 |
| Small requests alone | 382, 411, 402 | 336, 356, 353 | HAProxy 413, 456, 449 |
| Phones a core | | 2,356, 1,941, 2,256 | |
| KiB a phone, idle again | | 49, 54, 46 | |
| The same at its busiest | | 114, 152, 105 | |
| Four times the peak: small p99 in ms | | 611, 684, 598 | |
| The same in the first 5 s | | 5,296, 6,520, 6,051 | |
| Small requests taken a second there | | 5,264, 4,910, 6,383 | |
| Its peak with no tiles | | 7,228, 5,723, 6,525 | |

The ratios to the peers are no better than [the last entry's](cost-of-whole-trips.md#result), which had the trains that were then withdrawn, and those of small requests are worse.
nginx had a small p99 of about 9 s in these runs, and Larkwire 0.44 s.

On four cores of a busy machine, with default builds:

| | Today | Older |
| --- | --- | --- |
| Answers a second of 19,000 offered, today's with a cache | 9,981, 12,524, 12,614 | 0.3.0: 6,340, 7,192, 6,832 |
| µs an answer on whole trips | 418, 385, 370 | 05f4e39: 480, 450, 433 |
| µs for a small request | 442, 447, 417 | 05f4e39: 426, 439, 413 |

05f4e39 has no multipath. So with one path and all else that has changed, whole trips cost 13 to 14% less, and small requests 4, 2 and 1% more. An idle phone took 50 KiB there, and takes 49.
