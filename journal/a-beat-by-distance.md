# A beat that follows the clients' distance

**Problem.** In a default build, small requests on `city` cost 0.80 of nginx's CPU against an aim of 0.7, and 0.98 on a Xeon. Light trips cost 0.54 against 0.45, in the packaged build. Four searches had found no function worth more than 3%.

**Method.** Edges of one worker ran side by side with 300 phones each on `city`, and swapped cores three times a second. Every answer was checked. The machine is a virtual Xeon with no hardware counters, and other work ran on it. One program took from 310 to 450 µs an answer within the hour, so only ratios within a run count, and 1% is noise.

## Where the time goes

| µs an answer | Whole trips, 49 kB | Small requests alone |
| --- | --- | --- |
| Kernel: UDP sends | 47 | 34 |
| Kernel: UDP receives, the backend, sleeping, page faults | 44 | 49 |
| QUIC | 71 | 42 |
| Copies and cryptography | 42 | 15 |
| The driver, the worker and tokio | 44 | 57 |
| HTTP/3 and QPACK | 21 | 42 |
| Routes, the cache and the backend's client | 16 | 35 |
| Allocation, and the rest | 35 | 37 |
| All | 320 | 311 |

Under Callgrind a small request runs through 6,500 lines of code, which is 416 kB on 600 pages. It makes 6.3 UDP sends, and the worker wakes 1.3 times for it.

**A sleep costs the worker its second-level cache.** A test program followed a chain through 1,500 lines, of data or of code:

| ns a line | At once | After spinning for 2 ms | After sleeping for 0.1 ms | After sleeping for 2 ms |
| --- | --- | --- | --- | --- |
| Data, 2 lines a page | 8 | 8 | 8 | 52 |
| Code, 2 lines a page | 14 | 15 | 14 | 52 |
| Code, 16 lines a page | 1 | 3 | 2 | 28 |
| Code, all lines of a page | 1 | 2 | 1 | 14 |

So every wake-up fetches its code again, and the lever is the number of wake-ups. A fixed beat of 2 ms was chosen for the nearest phones, and is a sixtieth of a round trip on `city`.

## How long a beat

A preloaded library lengthened the sleep of an unchanged program. Waits are in ms.

| Beat | Trips: CPU | Small p50 / p99 | Tile p50 / p99 | Small alone: CPU | p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 1 | 149 / 446 | 926 / 2,912 | 1 | 140 / 204 |
| 3 ms | | | | 0.89 | 141 / 248 |
| 4 ms | 0.86 | 152 / 452 | 926 / 2,920 | 0.81 | 143 / 233 |
| 5 ms | 0.83 | 154 / 443 | 933 / 2,927 | | |
| 6 ms | 0.80 | 156 / 451 | 933 / 2,927 | 0.71 | 145 / 206 |

An earlier study had put the price of 4 ms at 12% of the p99, and that had closed the question. The last column shows why it seemed so. About 0.9% of small requests lose every copy and wait a second round trip, so their p99 lies on a step from 200 to 265 ms, and a dozen requests move it. It does not follow the beat. The price that does is 1.5 ms of a request's wait for each ms of beat, with a backend that answers at once.

## The rule

- **The beat is a 24th of the round trip,** by the harmonic mean of the least round trips of the first 100 connections that are active in each 4 s. That mean bounds the average *share* of their waits that clients lose. Each counts as 24 to 144 ms, so a local health check or a liar cannot decide for the rest.
- **The old beat is the floor:** 2 ms, and up to 4 ms under load. Phones within 48 ms see no change, and their edge saves nothing.
- **While a write with a key runs, the floor holds.** It waits for the ledger twice, so it would pay for four beats. Payments' p50 was 153 ms against 151.
- **An HTTP/2 backend's round trip counts as at least 6 ms,** or a longer beat would have halved the rate of a download from it ([other-protocols](other-protocols.md)).

| Option | Why not |
| --- | --- |
| A fixed 5 ms | It would add a fifth to the waits of phones that are 20 ms away |
| A short nap after a request is forwarded | It would spare the second beat, but only with a backend that answers in 0.2 ms, as the benchmark's does |
| Prefetching the code that a request runs, after each sleep | 2.5%, 1.9% and 1.1% on small requests, for 2,700, 6,500 and 9,900 lines, with a list that was taken from that very program |

**Wrong guess.** From the test program we expected that prefetch to save a tenth. The branch predictors are probably as cold as the caches, and nothing can fetch those.
