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

## Each change by itself

A default build with switches, on an idle 32-core EPYC: whole trips of `rides` with a cache, 300 phones, and three seeds that nothing was tuned on. No request failed.

| | µs an answer | Small p50 | Small p99 | Tile p50 | Tile p99 |
| --- | --- | --- | --- | --- | --- |
| All changes | 342, 319, 328 | 150, 150, 149 | 443, 424, 422 | 898, 931, 934 | 2,947, 2,947, 2,922 |
| With the old beat | 394, 364, 377 | 144, 144, 144 | 442, 444, 424 | 891, 922, 928 | 2,935, 2,941, 2,925 |
| Reading the link's state for each packet of new bulk data, as before | 340, 315, 334 | 150, 150, 149 | 452, 449, 449 | 899, 932, 940 | 2,939, 2,955, 2,910 |
| Prefetching a connection only to the second-level cache | 339, 307, 337 | 150, 150, 149 | 449, 446, 434 | 902, 931, 940 | 2,945, 2,966, 2,914 |

The beat saves 12 to 13%, for 4% of small requests' p50, 1% of tiles' and nothing that shows at p99. The other two are within the noise. The first of them stays, since it spares about 270 instructions a packet, and the second was not kept.

**The beat gains nothing at the target.** With 30,000 phones on 14 workers that were 75% busy, an answer took 226, 238 and 234 µs. A build from before these changes had taken 217 to 224 an hour earlier, so not side by side, and it also lacked the gateway's steps, the histograms and the new overload control. Whether the rise is real, and whose, is not known. Such a worker already had a beat of 3.5 ms, and about 15 answers to share each wake-up. So the gain is that of an edge with time to spare, and adds no capacity.

## Beside 0.5.0 and nginx

A default build of b68cc702 on the busy Xeon, with a core for each proxy and only two for all phones and backends. No request failed.

| µs an answer | Now | 0.5.0 | nginx |
| --- | --- | --- | --- |
| Light trips, on new seeds | 187, 201, 202 | 248, 260, 261 | 312, 335, 328 |
| Rush hour | 114, 127, 125 | 135, 146, 142 | 207, 226, 214 |
| Its small requests alone | 253, 296, 293 | 340, 380, 393 | 322, 387, 405 |
| A newcomer | 635, 625, 633 | 750, 720, 700 | 1,695, 1,995, 1,835 |

**Not every wait stayed within 5% of 0.5.0's.** On light trips small requests' p99 was 434, 443 and 432 ms against 413, 426 and 450, and tiles' waits rose by 3% at most. With small requests alone that p99 was 274, 282 and 272 against 243, 268 and 263, which is on the step described above. Newcomers waited 2.1, 1.0 and 0.9 s at the median, against 1.0, 0.7 and 1.1. Their phones were probably short of CPU, since a run with one edge had 0.35 s, so these say little.

**Not measured again:** the packaged build, the held-out apps, and any ratio to nginx on the EPYC. The run that was to give them failed on a wrong `llvm-profdata`.

## What stands in the way

At the target an answer takes 2.7 times its limit of 85 µs.

- **Sends are 28% of it,** with the delivery over loopback. Fewer of them [cost waits](fewer-sends.md).
- **The rest has no handle.** Copying bodies from cold memory is 7%, and nothing else above the kernel is over 3.2%. With 300 phones, only one instruction of our own code had over 1% of the samples.
- **A small request is 6 sends and about 200,000 instructions,** over 416 kB of code. [A census](repair.md#fewer-packets-for-a-small-request) found that 1.8 of its packets are bare acknowledgements. Copies that ask for none would spare most of those, and need both ends.

Not tried: splitting the cold parts off the packaged build's functions (`-enable-split-machine-functions`, with `-z keep-text-section-prefix`), and AVX2 for parity, which is 2.4% at the target.
