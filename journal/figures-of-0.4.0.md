# The figures of 0.4.0

The manual's figures were of three releases, and its ratio on whole trips set our runs beside peers from another day. So everything that it keeps was measured again, with all stacks side by side on
a 32-core AMD EPYC virtual machine that ran nothing else. The seeds were new, and chosen beforehand. [performance.md](../docs/reference/performance.md) has the commands and the medians. No answer was wrong.

| Set | Commit | What |
| --- | --- | --- |
| First, seeds 401 to 422 | 8544bd59, before the last fixes | Whole trips with every peer, rush hour, two networks, a download |
| Second, seeds 431 to 433 | c21b5891, with those fixes | Whole trips again, for the manual. Faults, fast transfers and the phone. nginx was left out, and Caddy and plain quiche ran only where they had had the best wait |
| In virtual time | 49d4bf41 | Headers, the directory, long streams |

## What to doubt

- The fleet of 0.3.0 (976cd9b) cannot replay whole trips, and nor can the baseline's (393f68a). There, "0.3.0" is ff35760, the first commit that can, and the baseline is absent. Elsewhere both are the real programs.
- The peers run on our drivers, and were [tuned on rush hour](peers.md) alone. Some of quiche's starts [stall for a reason that we did not find](whole-trips.md#the-peers-at-their-best), and starts are about an eighth of the small requests. So its p99s may be too high. quinn's are about the same.
- nginx and Caddy serve a stock client, and cannot fill these links. They leave 52 to 84% of a trip's requests to be cancelled.
- A cancelled tile counts as its wait until the pan, which caps the tiles' p99 on slow links. Read it beside the share that was cancelled.
- The host sometimes took CPU away. A `!` marks a run in which 1% of packets left the link over 5 ms late. Such runs count like the others, but for the void set below.
- The p99 of a run rests on about 1,400 small requests on whole trips, and 2,400 in rush hour.

## Is rush hour slower than in 0.3.0?

[The last runs](navigator.md#a-write-after-a-rest) on `city` gave 209, 218 and 265 ms against 197 to 210. The suspect was the ping before a write that follows a rest. Each row has 200 phones.

| Where | Build | Small p99 in ms, by seed |
| --- | --- | --- |
| Eight cores of a busy machine, seeds 71 to 77 | 0.3.0 | 224, 219, 215, 279, 294, 221, 200 |
| | 49d4bf41, in a debug build | 313, 221, 229, 296, 284, 332, 213 |
| | The same, forgetting a long gap by 1/16 a write and not 1/4 | 306, 221, 250, 279, 284, 230, 213 |
| | The same, with no rest under 10 s | 217, 211, 220, 359, 275, 334, 213 |
| Void: its cores waited 342 s for the host in 52 s. Seeds 411 to 416 | 0.3.0 | 303, 434, 319, 387, 316, 1,045 |
| | 8544bd59 | 436, 366, 437, 292, 278, 296 |
| The idle machine, seeds 417 to 422 | 0.3.0 | 208, 203, 202, 198, 199, 196 |
| | 8544bd59 | 203, 222, 206, 198, 203, 202 |
| The second set, seeds 431 to 433 | 0.3.0 | 193, 189, 201 |
| | c21b5891 | 197, 203, 198 |

The leaps hit every build, even the one without the rule, so they come from the machine. About 0.7% of these requests need a second round trip, and one short stall takes that past 1%. On the idle machine the medians are 203 and 201, and then 198 and 193: about 2% slower.

A model of the rule on rush hour's arrivals holds 0.16% of small requests. Slower forgetting would hold 0.08%, and a shortest rest of 5 s 0.03%. We changed nothing: the gain is a few milliseconds, and each variant loses more writes in a crash.

A wrong lead: in virtual time 4.7% of unmarked writes were late, against 0.45% of marked ones. That run was slower than the wall clock, and the client takes such a lag for a phone's sleep. Its phones also rested for 4 s before their first write. We did not separate the two.

### The rule's price

In `bench/faults.py short-rests`, 1,000 phones write at random, every 5 s on average, and their only edge crashes once. These are single runs on a busy machine.

| Rule | Failed writes | p99 of writes before the crash, in s |
| --- | --- | --- |
| None (0.3.0) | 867 | 0.34 |
| One and a half gaps (cbce79b) | 379 | 0.48 |
| Eight gaps (0.4.0) | 515 | 0.49 |

So for such an app the rule saves only two fifths of the writes, and still costs its p99 a round trip.

## Faults, transfers and the phone

These are of the second set. The two programs ran in turn, each with all its scenes side by side. `bench/failover.py` had 300 phones in rush hour.

| Three runs | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| A tunnel of 12 s: failed of 5,300 | 0, 0, 0 | 878, 885, 879 |
| Open writes after it, p99 / worst in s | 0.53 / 0.77, 0.55 / 0.88, 0.57 / 0.58 | none came |
| A tunnel of 40 s: failed of 13,700 | 0, 0, 0 | 9,294, 9,298, 9,298 |
| Open writes after it | 0.69 / **1.07**, 0.68 / 0.71, 0.76 / 0.76 | none came |
| A sick edge: requests begun there from 2 s on | 0, **3**, 0 | 259, 142, 226 |
| All edges sick: requests that saw a move | 3, 2, 3 | 0, 2, 3 |
| Failed there, of 7,200 | 385, 386, 379 | 359, 368, 359 |
| A pause: open writes, p99 / worst in s | 0.90 / **1.53**, 0.95 / 1.23, 0.88 / 1.27 | 9.8 / 17.5, 14.1 / 19.9, 14.0 / 19.0 |
| A restart after 12 s: failed | 0, 0, 0 | 3,000 each |
| Short rests: failed | 503, 499, 510 | 861, 839, 853 |
| p99 of the writes before that crash, in s | 0.46 each | 0.32 each |
| A drain, in s | 0.2, 0.4, 0.6 | 30 each |
| A killed edge: p99 of the next 5 s / of those begun there | 0.54 / 0.60, 0.54 / 0.59, 0.55 / 0.59 | 0.55 / 0.61, 0.53 / 0.55, 0.59 / 0.63 |
| Failed, and the repeatable among them | 302, 295, 266; none | 302, 302, 271; one in the first |
| A frozen edge | **no result**, 0.55 / 0.60, 0.54 / 0.61 | 0.57 / 0.60, 0.54 / 0.57, 0.54 / 0.62 |
| Failed, and the repeatable among them | no result, 289, 287; none | 304, 304, 276; one in the first |
| 300 MB down at 300 Mbit/s and 100 ms, in Mbit/s | 225, 230, 228 | 222, 225, 228 |
| The same up | 214, 212, 221 | 225, 222, 223 |
| A phone's µs for a request | 472, 408, 408 | 438, 404, 400 |

- One run with a frozen edge was cut off about 45 s after the fault, by our limit of 80 s on the script. With that seed, 0.3.0 gave up one repeatable request after 10 s. We guess that it is a payment that the frozen edge held, and that 0.4.0 waited for its deadline of 75 s. Nothing was kept to show it, and we did not run it again.
- A rehearsal of 49d4bf41 on a busy machine gave the pause a p99 of 3.8 s and a worst of **18.4 s**, which we did not trace.
- Uploads on the fast link are 4% slower than in 0.3.0, in every run. We did not look for the cause. Each transfer was one request of `larkwire fleet`, through `larkwire link --link clean --rtt-ms 100 --up-kbit 300000 --down-kbit 300000`.

## In virtual time

| Median header bytes, seeds 401 to 403 | 0.4.0 | 0.3.0 | `--standard` | ls-qpack |
| --- | --- | --- | --- | --- |
| The built-in rush hour, 50 phones | 34, 35, 34 | 38, 38, 38 | 121, 122, 122 | |
| The same with minted IDs | 13, 14, 13 | 17, 17, 17 | 122, 122, 122 | |
| A file of rush hour, dated 116 days from the simulator's clock | 38, 38, 38 | 38, 38, 38 | | 121, 121, 121 |
| A marketplace, 20 phones | 55, 51, 55 | 60, 52, 58 | 263, 271, 263 | 261, 261, 261 |
| Transit tickets, 20 phones | 46, 46, 46 | 46, 46, 46 | 161, 162, 161 | 159, 163, 159 |

The gain over 0.3.0 is in timestamps that are [near the phone's clock](urgency.md), so a replayed file shows none.

Four tests printed the following and asserted no figure. Smaller ones that assert have replaced them, and 49d4bf41 has the originals. Each is one run.

| First launches among 400 edges in 40 cities | Of 400, in their city in 5 s | p95 in s |
| --- | --- | --- |
| `clean` | 400 | 1.8 |
| `city`, and three more runs | 400, 398, 400, 400 | 2.55, 2.55, 2.5, 2.6 |
| `city` with 40 tiles | 400 | 2.4 |
| `fading` | 400 | 2.8 |
| `rural` | 387 | 4.5 |
| 40 ms of jitter | 391 | 2.9 |
| 4,000 edges | 400 | 2.5 |
| 4,000 edges in 400 cities | **164** | 6.95 |

On `city`, a read that met a lost zone, city or region took 0.68, 0.98 or 1.86 s at p99. Over 20 runs, a first launch cost 14.5 to 14.8 kB at the median and 18.6 to 20.2 at p95. The test's bound of 23 kB was chosen after them.

| Echoes of 200 bytes every 250 ms on `city`, p99 in ms | As requests | On a stream |
| --- | --- | --- |
| After 300 kB each way | 165 | 165 |
| With `priority` | 172 | 163 |
| With no history, and after 3 MB | 172, 262 | 175, 167 |
| Every 1,000, 100 and 20 ms | 171, 165, 288 | 180, 182, 274 |
| Of 1 kB, and of 1 kB every 50 ms | 194, 328 | **242**, 332 |
| Of 4 kB, and of 12 kB every second | 341, 527 | 328, 502 |
| On 12 streams | 172 | 188 |
| On `fading` and `rural` | 238, 487 | 241, **548** |

## Not measured again

These left the manual. Its text at 49d4bf41 has their last figures, and so do [figures-of-0.2.0](figures-of-0.2.0.md), [two-paths](two-paths.md) and [cost-of-the-fixes](cost-of-the-fixes.md) for most.

- Rush hour on the six recordings that the controller was tuned on, and on `fading`, `rural` and `clean`. On EV-DO, 0.2.0 was slower than the best peer.
- Two networks in virtual time, with the metered bytes and the second radio's time awake (71% when late).
- Shares beside Cubic, surges, the codec's speed, a phone's instructions and packets, and faults of backends.
- The bindings on loopback. A response of 100 bytes last took 250 µs in Rust, 540 in Swift, 980 through `URLSession`, 690 in Python and 530 through OkHttp, against plain OkHttp's 390. One of 1 MB took 8.7 ms through OkHttp, against 3.3.
- [A launch through OkHttp](two-round-trips.md#okhttp).

## Every run

Each cell has the three seeds in order. Waits are in ms, and `x` is a percentile that falls among requests with no answer.

### Whole trips, second set

| Case | Stack | Small p99 | Tile p99 | MB | Cancelled, ‰ | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| airport | larkwire | 400 469 390 | 5390 5382 5362 | 415 453 468 | 64 63 78 | 0 0 0 |
| airport | 0.3.0 | 3043 2591 2890 | 5501 5521 5448 | 408 447 463 | 63 64 76 | 0 0 0 |
| airport | quinn | 4082 3781 4215 | 5927 6070 6910 | 441 483 503 | 108 105 127 | 0 0 0 |
| airport | quiche-wide-down | 5140 5251 5214 | 5050 5251 5333 | 422 461 480 | 84 86 99 | 0 0 0 |
| airport | quiche-wide | 5231 5206 5505 | 5362 5255 5394 | 423 463 481 | 81 85 98 | 0 0 0 |
| airport | hedged-paced | 1537 1756 2024 | 8245 9396 13951 | 407 446 462 | 110 114 126 | 0 0 4 |
| airport | hedged-wide-down | 1823 1770 1458 | 5288 5673 5300 | 436 476 495 | 85 86 99 | 0 0 0 |
| airport | hedged-unpaced | 1684 1743 1650 | 5206 5448 5571 | 437 478 496 | 83 86 101 | 0 0 0 |
| city | larkwire | 354 435 350 | 2779 2925 2738 | 437 478 499 | 31 33 41 | 0 0 0 |
| city | 0.3.0 | 1335 1218 935 | 2879 3054 2875 | 430 471 491 | 31 32 41 | 0 0 0 |
| city | quinn | 2787 4180 3817 | 4202 5698 5673 | 535 590 609 | 62 65 82 | 0 0 0 |
| city | quiche-wide-down | 2982 3525 3045 | 3428 3785 3506 | 432 474 495 | 51 48 64 | 0 0 0 |
| city | quiche-wide | 3281 3678 3285 | 3424 3846 3899 | 434 476 496 | 51 47 65 | 0 0 0 |
| city | hedged-paced | 3131 1868 1343 | 6148 5632 6238 | 431 472 490 | 65 68 76 | 0 0 0 |
| city | hedged-wide-down | 1576 1845 x | 3535 4006 5362 | 446 488 504 | 51 51 72 | 0 0 18 |
| city | hedged-unpaced | 1541 1867 1466 | 4731 3731 3566 | 448 490 511 | 49 49 64 | 0 0 0 |
| city, priority | larkwire | 359 423 353 | 2777 2937 2775 | 434 475 496 | 32 32 43 | 0 0 0 |
| city, priority | 0.3.0 | 625 651 617 | 2941 3052 2925 | 433 474 494 | 31 31 40 | 0 0 0 |
| city, priority | quinn | 2082 2331 2363 | 3961 4522 6590 | 540 588 617 | 60 67 76 | 0 0 0 |
| city, priority | quiche | 1850 2408 1809 | 6152 6492 5435 | 421 458 476 | 61 69 77 | 0 5 0 |
| city, priority | quiche-wide-down | 2030 2554 2619 | 3484 3678 4139 | 433 474 495 | 51 49 65 | 0 0 0 |
| city, priority | quiche-wide | 1975 2012 2836 | 4041 3426 4280 | 434 477 497 | 50 49 65 | 0 0 0 |
| city, priority | hedged-paced | 2195 1904 1623 | 5444 5886 8405 | 435 474 488 | 61 63 83 | 0 0 0 |
| city, priority | hedged-wide-down | 1888 1891 1862 | 3852 3615 4114 | 447 488 510 | 50 50 63 | 0 0 0 |
| city, priority | hedged-unpaced | 1931 1652 1594 | 5165 3619 4033 | 448 489 512 | 51 49 64 | 0 0 0 |
| city, tunnels | larkwire | 15843 13681 16212 | 11510 7832 11641 | 414 457 469 | 81 73 97 | 0 0 0 |
| city, tunnels | 0.3.0 | x x x | x 7832 x | 402 448 455 | 77 71 81 | 166 65 308 |
| city, tunnels | quinn | 20333 19038 20333 | 12935 11231 15114 | 507 562 576 | 138 115 157 | 0 0 4 |
| city, tunnels | quiche-wide-down | x x x | 18678 11321 23790 | 391 444 434 | 140 107 168 | 22 18 16 |
| city, tunnels | quiche-wide | 42107 28475 x | 18170 11280 21053 | 396 445 443 | 134 107 159 | 5 13 25 |
| city, tunnels | caddy | x x x | 25100 29802 x | 215 239 246 | 592 584 571 | 18 68 136 |
| city, tunnels | hedged-paced | x 46039 65700 | 18170 11321 23790 | 389 439 427 | 157 130 190 | 34 13 12 |
| city, tunnels | hedged-wide-down | x 30196 x | 18170 11321 19251 | 407 455 447 | 132 113 175 | 14 13 17 |
| city, tunnels | hedged-unpaced | x x x | 18678 12157 23790 | 404 456 454 | 152 113 163 | 30 19 35 |
| indoors-weak | larkwire | 3496 3582 3533 | 6640 6762 6443 | 415 454 476 | 75 83 84 | 0 0 0 |
| indoors-weak | 0.3.0 | 3906 3686 3670 | 6820 6918 6377 | 408 448 469 | 74 80 85 | 0 0 0 |
| indoors-weak | quinn | 6070 7795 7750 | 8995 11321 9372 | 435 476 506 | 123 132 135 | 0 0 0 |
| indoors-weak | quiche-wide-down | 7074 15327 6762 | 7258 7578 6869 | 415 451 476 | 98 114 113 | 0 10 0 |
| indoors-weak | quiche-wide | 7336 6930 7512 | 7770 7086 7619 | 416 454 477 | 97 108 115 | 0 0 3 |
| indoors-weak | hedged-paced | 4370 10355 6160 | 11133 13672 11534 | 383 417 447 | 161 173 155 | 0 6 0 |
| indoors-weak | hedged-wide-down | 7930 4964 4731 | 8929 7754 7496 | 423 469 489 | 111 108 112 | 0 0 0 |
| indoors-weak | hedged-unpaced | 4192 4227 4727 | 7483 7700 7619 | 431 469 491 | 94 108 113 | 0 0 0 |
| train-a | larkwire | 27673 26247 27656 | 18940 19956 16654 | 338 399 405 | 232 182 211 | 0 0 0 |
| train-a | 0.3.0 | x x x | x x x | 329 385 397 | 215 169 196 | 231 253 184 |
| train-a | quinn | 42107 x 44728 | 23069 23118 20218 | 390 433 455 | 295 263 268 | 11 39 3 |
| train-a | quiche-wide-down | 55280 34832 38175 | 23953 19972 18432 | 353 412 417 | 264 214 227 | 3 0 2 |
| train-a | quiche-wide | 59474 40534 38699 | 23953 19972 17269 | 351 408 418 | 269 216 225 | 4 7 0 |
| train-a | hedged-paced | 28328 27001 28787 | 23953 19972 19988 | 300 348 362 | 343 311 305 | 0 0 4 |
| train-a | hedged-wide-down | x 32801 29491 | 19530 19972 18498 | 368 420 430 | 262 221 229 | 15 0 0 |
| train-a | hedged-unpaced | 29786 30540 30294 | 19530 20824 17564 | 367 422 429 | 266 219 228 | 0 0 0 |
| train-b | larkwire | 6636 6623 8544 | 17154 17351 16876 | 367 386 391 | 204 231 242 | 0 0 0 |
| train-b | 0.3.0 | 7717 8864 10838 | 17154 14819 16294 | 358 384 383 | 205 220 238 | 0 0 0 |
| train-b | quinn | x 23986 x | 28017 18104 17498 | 422 465 456 | 302 338 357 | 20 3 18 |
| train-b | quiche-wide-down | 19431 x 20677 | 19710 18104 16794 | 372 393 406 | 249 288 287 | 0 25 0 |
| train-b | quiche-wide | 26083 22692 22233 | 19710 17727 16876 | 372 397 400 | 252 273 294 | 1 2 3 |
| train-b | hedged-paced | 11813 29884 17580 | 21692 23183 22004 | 262 276 296 | 420 451 438 | 0 0 0 |
| train-b | hedged-wide-down | 12894 18711 15671 | 19710 17990 17072 | 379 409 406 | 255 287 308 | 0 0 3 |
| train-b | hedged-unpaced | 14066 15401 21250 | 19710 17973 17285 | 379 411 409 | 263 282 304 | 0 0 9 |

### Starts, second set

| Case | Stack | Launch p50 | p99 | Return p50 | p99 | Restart p50 | p99 | A return's tiles p50 | p99 | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| city | larkwire | 311 311 314 | 512 504 509 | 153 153 156 | 364 328 351 | 310 311 314 | 522 517 502 | 636 636 646 | 989 980 1010 | 0 0 0 |
| city | 0.3.0 | 445 444 451 | 735 1016 1362 | 302 304 303 | 755 746 677 | 444 446 448 | 906 914 1099 | 764 767 765 | 1290 1282 1307 | 0 0 0 |
| city | quinn | 429 427 435 | 4485 2677 2570 | 180 197 181 | 5145 2542 2058 | 180 191 185 | 2439 3631 2090 | 974 966 986 | 5001 5001 5001 | 0 0 0 |
| city | quiche-wide-down | 342 347 340 | 4952 3451 4155 | 190 192 188 | 3600 2092 3086 | 189 188 190 | 2699 2429 2490 | 892 878 878 | 5001 3406 3756 | 1 0 9 |
| city | quiche-wide | 532 341 341 | 3924 3910 3363 | 200 201 187 | 3992 5583 3363 | 192 191 188 | 2327 4198 3293 | 864 866 865 | 4551 5001 4272 | 0 0 0 |
| city | caddy | 509 487 553! | 3596 3676 3690 | 179 188 221 | 3152 2675 2922 | 188 188 227 | 2802 3432 2527 | 3451 3342 3537 | 5001 5001 5001 | 0 0 0 |
| city | hedged-paced | 310 314 314 | 2744 3295 4137 | 166 168 168 | 3043 5681 2777 | 166 168 167 | 2734 2740 2073 | 1464 1497 1487 | 5001 5001 5001 | 4 3 3 |
| city | hedged-wide-down | 308 308 310 | 3975 4153 4653 | 166 167 169 | 2742 2787 2187 | 165 169 171 | 3033 3396 2057 | 902 882 886 | 3525 3703 3863 | 0 10 5 |
| city | hedged-unpaced | 308 308 309 | 3867 4026 3688 | 166 167 168 | 2101 1988 1943 | 168 166 168 | 2406 2236 2906 | 854 853 868 | 3432 3138 2918 | 24 0 7 |

### Whole trips, first set

The seeds have 9,538, 8,879 and 9,145 requests.

| Case | Stack | Small p99 | Tile p99 | MB | Cancelled, ‰ | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| airport | larkwire | 475 413 439 | 5288 5374 5403 | 458 425 432 | 83 85 77 | 0 0 0 |
| airport | 0.3.0 | 1951 2247 1996 | 5390 5366 5517 | 452 418 426 | 83 80 77 | 0 0 0 |
| airport | quinn | 6423! 4903 3789 | 5857 6013 7131 | 503 456 466 | 137 129 120 | 0 0 0 |
| airport | quiche | 9363 9765 8274 | 9601 9175 8970 | 437 399 407 | 137 139 131 | 0 0 0 |
| airport | quiche-wide-down | 5263! 5685 6640 | 5333 5337 6521 | 467 434 439 | 114 109 103 | 0 0 0 |
| airport | quiche-wide | 5358 5108 5308 | 5435 5345 5534 | 470 436 441 | 112 106 102 | 0 0 0 |
| airport | nginx | x! x x | 32391 33653 34472 | 314 297 304 | 818 800 791 | 540 496 506 |
| airport | caddy | 8782 6164 7234 | 24248 22233 23806 | 261 248 249 | 572 546 550 | 0 0 0 |
| airport | hedged-paced | 1774 2030 2929 | 9462 8593 8823 | 451 414 421 | 140 136 134 | 0 0 0 |
| airport | hedged-wide-down | 1950 1807 2130 | 5792 5435 5497 | 481 449 455 | 114 110 104 | 0 0 0 |
| airport | hedged-unpaced | 1666 2165 2615 | 5132 5362 6275 | 483 450 454 | 113 109 106 | 0 0 0 |
| city | larkwire | 342 365 413 | 2791 2914 2679 | 488 453 459 | 50 41 42 | 0 0 0 |
| city | 0.3.0 | 1012! 970 1206 | 3009 3070 2853 | 481 446 452 | 49 43 40 | 0 0 0 |
| city | quinn | 3637 3570 2875 | 9019 6001 5276 | 620 551 557 | 91 82 81 | 0 0 0 |
| city | quiche | 7492! 4895 5435 | 7799 5108 7447 | 450 433 436 | 109 80 81 | 0 0 0 |
| city | quiche-wide-down | 3238 3215 6713 | 3514 3387 5861 | 484 449 450 | 76 64 69 | 0 0 11 |
| city | quiche-wide | 4551 3664 3811 | 3959 4043 5595 | 483 451 457 | 79 64 62 | 10 0 0 |
| city | nginx | x x x | 30376 33112 33014 | 334 317 313 | 805 787 787 | 473 403 416 |
| city | caddy | 9355 6500 6746 | 24592 21561 23167 | 268 256 259 | 555 523 524 | 0 0 0 |
| city | hedged-paced | 1674! 1714 x | 7139 5333 7459 | 465 444 449 | 111 87 87 | 0 0 21 |
| city | hedged-wide-down | 1703 1471 2429 | 3895 3455 4198 | 498 462 469 | 76 66 66 | 0 0 0 |
| city | hedged-unpaced | 2609! 1866 1627 | 4678 4006 3527 | 499 465 470 | 80 64 68 | 0 0 0 |
| city, priority | larkwire | 349 334 377 | 2802 2968 2679 | 486 450 457 | 48 43 42 | 0 0 0 |
| city, priority | 0.3.0 | 633! 627 728 | 2996 3033 2902 | 483 449 456 | 49 43 41 | 0 0 0 |
| city, priority | quinn | 2314 2066 2386 | 4510 4162 7483 | 623 562 565 | 92 79 84 | 0 0 0 |
| city, priority | quiche | 1770 1884 2589 | 5730 5939 6234 | 460 429 432 | 95 85 86 | 0 0 0 |
| city, priority | quiche-wide-down | 1895 1996 3260 | 3441 3459 4776 | 484 449 452 | 75 64 66 | 0 0 0 |
| city, priority | quiche-wide | 2509 2724 4211 | 3795 5071 6865 | 487 450 456 | 76 64 65 | 0 0 0 |
| city, priority | nginx | x! x x | 29426 33653 32489 | 327 314 319 | 808 787 778 | 522 422 375 |
| city, priority | caddy | 9101 6029 7098 | 24297 21266 23986 | 268 257 257 | 559 525 535 | 0 0 0 |
| city, priority | hedged-paced | 1850! 1598 1843 | 6697 5337 6574 | 466 446 447 | 108 82 89 | 0 0 0 |
| city, priority | hedged-wide-down | 1526 1797 1796 | 3514 3869 4119 | 499 463 468 | 77 66 67 | 0 0 0 |
| city, priority | hedged-unpaced | 1838! 1487 2011 | 3766 3594 4018 | 499 465 470 | 77 64 67 | 0 0 0 |
| city, tunnels | larkwire | 14598 14221 15434 | 11280 11428 12755 | 455 434 439 | 109 86 82 | 0 0 0 |
| city, tunnels | 0.3.0 | x x x | x x x | 444 422 423 | 102 82 76 | 172 153 217 |
| city, tunnels | quinn | x 21250 50790 | 18252 16409 18055 | 549 538 516 | 183 136 140 | 18 0 6 |
| city, tunnels | quiche | 51544 x 60948 | 17580 19907 18055 | 406 394 391 | 196 157 167 | 3 15 14 |
| city, tunnels | quiche-wide-down | 46596! 35750 x | 18219 16409 15843 | 430 424 415 | 172 120 143 | 7 1 21 |
| city, tunnels | quiche-wide | 45744 54067 x | 17580 12468 16261 | 432 423 420 | 175 124 139 | 6 4 17 |
| city, tunnels | nginx | x! x x | 32391 33653 32522 | 282 275 284 | 821 802 783 | 570 552 502 |
| city, tunnels | caddy | x 20693 23724 | 28672 23577 26673 | 235 225 231 | 615 585 576 | 29 8 10 |
| city, tunnels | hedged-paced | 41484! 28180 x | 17580 19153 18055 | 412 414 411 | 209 149 162 | 0 1 19 |
| city, tunnels | hedged-wide-down | 54559 29426 x | 17580 16409 18039 | 445 435 429 | 172 130 144 | 13 5 15 |
| city, tunnels | hedged-unpaced | 44302 55181 60719 | 17580 12698 15098 | 448 428 432 | 171 140 145 | 0 1 14 |
| indoors-weak | larkwire | 3869! 3209 3680 | 6615 6492 6627 | 462 430 434 | 97 90 91 | 0 0 0 |
| indoors-weak | 0.3.0 | 3996 3832 4151 | 6529 6332 6738 | 455 420 426 | 97 94 93 | 0 0 0 |
| indoors-weak | quinn | 8987! 6234 x | 9486 8364 10158 | 500 452 458 | 166 150 140 | 0 0 24 |
| indoors-weak | quiche | 12689 12222 12747 | 11510 12739 12435 | 419 385 392 | 176 168 167 | 0 0 0 |
| indoors-weak | quiche-wide-down | 13173! 6427 10109 | 13042 6820 10502 | 454 426 432 | 142 120 120 | 9 0 0 |
| indoors-weak | quiche-wide | 8069 7090 12083 | 9028 7619 9101 | 465 430 432 | 133 118 121 | 0 0 0 |
| indoors-weak | nginx | x x x | 32391 33653 35226 | 266 253 251 | 825 808 807 | 707 631 694 |
| indoors-weak | caddy | 19857 9077 x | 24953 26640 28197 | 215 212 208 | 656 618 633 | 13 2 19 |
| indoors-weak | hedged-paced | 5951 4182 4641 | 12747 11903 11690 | 433 401 406 | 178 164 170 | 0 0 0 |
| indoors-weak | hedged-wide-down | 10961! 4018 11461 | 10396 7217 10502 | 469 439 444 | 142 126 128 | 0 0 0 |
| indoors-weak | hedged-unpaced | 9322 4465 4792 | 10355 8118 9208 | 473 441 446 | 141 123 122 | 0 0 0 |
| train-a | larkwire | 27558! 28705 27410 | 18104 24297 19939 | 382 341 378 | 241 257 210 | 0 0 0 |
| train-a | 0.3.0 | x x x | x x x | 374 334 363 | 219 217 188 | 273 479 291 |
| train-a | quinn | 51577! 54886 41124 | 21266 28606 24150 | 454 413 420 | 314 334 266 | 7 12 14 |
| train-a | quiche | 39420 x 39813 | 21266 26640 25297 | 332 297 311 | 338 358 331 | 7 22 13 |
| train-a | quiche-wide-down | 37945 41320 39223 | 21266 26640 31982 | 399 364 383 | 261 284 246 | 6 6 5 |
| train-a | quiche-wide | 39879 41320 39191 | 18121 26640 28639 | 405 370 389 | 257 283 232 | 5 6 8 |
| train-a | nginx | x x x | 33653 33653 35226 | 202 195 203 | 828 816 820 | 837 801 838 |
| train-a | caddy | x! x x | 33653 28656 38306 | 161 156 163 | 722 709 696 | 204 38 135 |
| train-a | hedged-paced | 29753 28426 56066 | 21266 26640 29508 | 335 307 314 | 352 363 355 | 3 0 0 |
| train-a | hedged-wide-down | 31408! 31048 29590 | 18252 26640 19939 | 411 374 403 | 267 290 233 | 3 0 4 |
| train-a | hedged-unpaced | 31769 35062 28475 | 19202 26640 22675 | 410 372 403 | 266 295 235 | 1 13 0 |
| train-b | larkwire | 11117! 8114 7148 | 15139 14107 16204 | 377 359 379 | 266 232 209 | 0 0 0 |
| train-b | 0.3.0 | 11067 9970 7336 | 14762 14139 15065 | 379 363 378 | 251 218 198 | 0 0 6 |
| train-b | quinn | 27673 24330 20660 | 16589 18629 19710 | 465 424 427 | 362 326 318 | 2 0 0 |
| train-b | quiche | 25510 27460 26853 | 22856 22938 26493 | 270 257 270 | 455 433 425 | 0 1 2 |
| train-b | quiche-wide-down | 24412 18776 23642 | 15811 14795 15696 | 398 374 388 | 297 261 263 | 4 0 0 |
| train-b | quiche-wide | 26591! 23495 21037 | 16597 17760 15679 | 401 368 391 | 297 275 256 | 5 1 0 |
| train-b | nginx | x x x | 32391 33653 35226 | 175 173 178 | 839 830 828 | 934 870 960 |
| train-b | caddy | x! x 22200 | 30802 32571 34472 | 134 137 142 | 785 754 749 | 62 44 6 |
| train-b | hedged-paced | 21201 23396 16245 | 22708 24003 26067 | 276 263 273 | 467 448 441 | 0 0 0 |
| train-b | hedged-wide-down | 19661! x 14672 | 16613 17875 16810 | 407 372 399 | 302 290 269 | 0 20 0 |
| train-b | hedged-unpaced | 18301 14410 18661 | 18055 15958 16810 | 409 382 397 | 304 276 276 | 0 0 0 |

### Starts, first set

Each seed has about 42,000 requests.

| Case | Stack | Launch p50 | p99 | Return p50 | p99 | Restart p50 | p99 | A return's tiles p50 | p99 | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| city | larkwire | 313 315 312 | 512 524 583 | 153 155 154 | 323 332 325 | 310 314 312 | 481 486 492 | 632 642 646 | 1000 1005 1007 | 0 0 0 |
| city | 0.3.0 | 448 445 443 | 1493 747 733 | 305 301 304 | 1074 708 757 | 447 443 446 | 788 1057 900 | 768 758 764 | 1567 1501 1257 | 0 0 0 |
| city | quinn | 466 517! 424 | 3785 1747 5296 | 201 226 206 | 2552 2499 1851 | 193 212 212 | 3475 2124 5022 | 974 1000 986 | 5001 5001 5001 | 0 0 0 |
| city | quiche | 581! 543 540 | 4686 4616 5255 | 365 386 383 | 2200 3604 4903 | 375 393 382 | 2286 2927 4026 | 1745 1467 1470 | 3777 5001 5001 | 0 0 10 |
| city | quiche-wide-down | 467 338 355 | 5886 2198 3570 | 195 198 199 | 3744 3183 3480 | 193 195 191 | 2122 3035 2896 | 862 906 895 | 4375 4854 4485 | 18 9 5 |
| city | quiche-wide | 540! 348 524 | 5132 4821 5816 | 200 195 206 | 4192 4176 2574 | 216 193 195 | 3236 4334 3422 | 876 872 881 | 4653 5001 3910 | 0 0 0 |
| city | nginx | 1250 1378 839 | 20562 16548 19366 | 555 419 672 | x x x | 550 538 565 | x x x | 5001 5001 5001 | 5001 5001 5005 | 329 174 278 |
| city | caddy | 562! 485 621 | 3590 5136 5435 | 419 180 187 | 3512 2066 2218 | 320 184 190 | 2380 2587 2351 | 3631 3324 3443 | 5001 5001 5001 | 0 0 58 |
| city | hedged-paced | 318 310 311 | 5984 3367 5014 | 171 166 167 | 2615 2249 2830 | 168 169 169 | 3029 2009 2503 | 1526 1477 1494 | 3842 5001 4510 | 26 0 2 |
| city | hedged-wide-down | 318! 313 311 | 12820 3504 4932 | 171 170 173 | 19661 2093 7242 | 173 172 170 | 3062 2099 2994 | 886 912 906 | 5001 3072 5001 | 29 7 8 |
| city | hedged-unpaced | 320! 308 314 | 12173 3359 6414 | 177 166 170 | 3072 3011 2871 | 176 167 172 | 12165 4833 2814 | 915 863 888 | 4020 3674 3549 | 18 5 9 |

### Rush hour, on one network and on two

The seeds have 11,860, 12,843 and 12,961 requests.

| Case | Stack | Small p99 | Tile p99 | MB | Failed |
| --- | --- | --- | --- | --- | --- |
| airport | larkwire | 307 294 309 | 1474 1392 1686 | 101 109 111 | 0 0 0 |
| airport | 0.3.0 | 317 301 305 | 1423 1401 1747 | 101 109 110 | 0 0 0 |
| airport | baseline | 862 957 1025 | 1514 1523 1834 | 90 98 100 | 0 0 0 |
| airport | quinn | 1546 1718 1889 | 1671 1479 2025 | 103 112 114 | 0 0 0 |
| airport | quiche | 965 1231 908 | 6648 5997 3117 | 103 112 114 | 0 0 0 |
| airport | quiche-wide-down | 1338 2080 1388 | 2039 1951 1974 | 103 111 114 | 0 0 0 |
| airport | quiche-wide | 1454 1801 2206 | 1506 1470 1782 | 103 112 114 | 0 0 0 |
| airport | nginx | x x x | x x x | 95 102 102 | 1414 1826 2219 |
| airport | caddy | 38273 20136 31916 | x 40960 x | 102 112 113 | 223 69 180 |
| airport | hedged-paced | 408 382 367 | 3047 7455 3293 | 116 125 127 | 0 0 0 |
| airport | hedged-wide-down | 549 517 542 | 2064 2286 2470 | 116 125 127 | 0 0 0 |
| airport | hedged-unpaced | 725 695 740 | 1596 1470 1836 | 116 125 127 | 0 0 0 |
| car1 | larkwire | 1399 1563 1062 | 2105 2220 1783 | 99 107 109 | 0 0 0 |
| car1 | larkwire-when-late | 388 390 388! | 1021 982 1016 | 103 110 113 | 0 0 0 |
| car1 | larkwire-always | 151 185 171 | 1003 1037 1027 | 102 110 112 | 0 0 0 |
| car1 | tquic-min-rtt | 1654 1911 1465! | 1681 1838 1596 | 105 114 116 | 0 1 1 |
| car1 | tquic-redundant | 2933 3328 3936 | 3105 3297 4805 | 175 193 200 | 0 0 0 |
| city | larkwire | 188 200 203 | 721 737 834 | 102 110 111 | 0 0 0 |
| city | 0.3.0 | 192 194 196 | 708 714 833 | 101 109 111 | 0 0 0 |
| city | baseline | 915 962 934 | 936 921 1278 | 90 229 305 | 0 0 0 |
| city | larkwire-standard | 468 474 479 | 830 866 965 | 91 99 101 | 0 0 0 |
| city | stock-client | 767 703 711 | 951 954 1107 | 107 116 118 | 0 0 0 |
| city | quinn | 1143 1486 1306 | 986 1133 1168 | 104 113 115 | 0 0 0 |
| city | quiche | 980 866 1107 | 3187 4887 2086 | 103 112 114 | 0 0 0 |
| city | quiche-wide-down | 978 1085 1048 | 1951 1032 1189 | 103 112 114 | 0 0 0 |
| city | quiche-wide | 1289 1409 1466 | 921 952 1149 | 105 114 116 | 0 0 0 |
| city | nginx | x x x | x x x | 96 107 104 | 1428 1466 2083 |
| city | caddy | 31162 15524 28885 | x 31687 x | 103 114 114 | 207 0 152 |
| city | hedged-paced | 309 288 287 | 2812 4850 2855 | 116 125 127 | 0 0 0 |
| city | hedged-wide-down | 300 293 288 | 1518 1341 1227 | 116 125 127 | 0 0 0 |
| city | hedged-unpaced | 421 422 391 | 962 1035 1122 | 117 126 129 | 0 0 0 |
| indoors-weak | larkwire | 3535 3619 3414 | 4350 4436 4297 | 96 104 106 | 0 0 0 |
| indoors-weak | 0.3.0 | 3551 3668 3418 | 4346 4387 4301 | 96 105 106 | 0 0 0 |
| indoors-weak | baseline | 3770 3973 3910 | 5038 4821 4784 | 92 99 322 | 0 0 0 |
| indoors-weak | quinn | 59048 4887 5087 | x 5812 6177 | 99 112 114 | 442 0 0 |
| indoors-weak | quiche | 4102 4223 4268 | 6857 7487 7381 | 103 112 114 | 0 0 0 |
| indoors-weak | quiche-wide-down | 3967 4452 4192 | 5120 5263 5128 | 103 112 114 | 0 0 0 |
| indoors-weak | quiche-wide | 4706 4735 4645 | 5325 5210 5226 | 103 112 114 | 0 0 0 |
| indoors-weak | nginx | x x x | x x x | 89 91 91 | 2490 3599 3756 |
| indoors-weak | caddy | x 36471 x | x x x | 97 109 107 | 919 539 925 |
| indoors-weak | hedged-paced | 4045 4334 4268 | 7131 8397 7389 | 116 125 127 | 0 0 0 |
| indoors-weak | hedged-wide-down | 23937 4248 4170 | 50397 5595 5648 | 116 125 127 | 0 0 0 |
| indoors-weak | hedged-unpaced | 4145 4436 4370 | 5353 5505 5575 | 117 126 128 | 0 0 0 |
| stalls2 | larkwire | 395 340 352! | 827 923 962 | 101 109 110 | 0 0 0 |
| stalls2 | larkwire-when-late | 329 312 326 | 740 835 884 | 102 110 111 | 0 0 0 |
| stalls2 | larkwire-always | 160 177 175! | 733 842 886 | 101 109 111 | 0 0 0 |
| stalls2 | tquic-min-rtt | 1974 2456 1743 | 2061 2265 1893 | 105 114 116 | 0 0 0 |
| stalls2 | tquic-redundant | 3305 4108 4837 | 3385 4305 5177 | 180 198 201 | 0 0 0 |
| train-a | larkwire | 27329 28688 24773 | 46203 34046 26247 | 98 105 108 | 0 0 0 |
| train-a | 0.3.0 | x x x | x x x | 91 97 104 | 796 1100 396 |
| train-a | baseline | x x x | x x x | 300 820 387 | 1156 1424 861 |
| train-a | quinn | x x x | x x x | 91 106 107 | 1388 661 805 |
| train-a | quiche | 25199 28426 24658 | x 35684 27607 | 101 112 114 | 275 0 0 |
| train-a | quiche-wide-down | 26280 29753 29082 | 42205 30900 25035 | 103 112 114 | 60 1 0 |
| train-a | quiche-wide | 29983 30392 25444 | 33276 31556 24379 | 104 112 115 | 1 0 0 |
| train-a | nginx | x x x | x x x | 75 77 80 | 4517 5452 5182 |
| train-a | caddy | x x x | x x x | 83 91 90 | 2634 2879 3027 |
| train-a | hedged-paced | 27804 28148 24936 | x 42598 29032 | 114 125 127 | 256 43 0 |
| train-a | hedged-wide-down | 27804 29491 29114 | 42959 36045 25706 | 116 125 127 | 25 17 0 |
| train-a | hedged-unpaced | 27050 29311 25559 | 42336 33178 24527 | 116 126 128 | 25 3 2 |
| train-b | larkwire | 7451 10232 6758 | 17039 25494 17203 | 96 104 105 | 0 0 0 |
| train-b | 0.3.0 | 7909 8421 6877 | 20988 24592 17531 | 95 104 105 | 45 8 0 |
| train-b | baseline | 23888 x x | x x x | 788 1659 563 | 268 607 461 |
| train-b | quinn | x x x | x x x | 95 107 103 | 908 663 1259 |
| train-b | quiche | 17007 15794 19284 | x x x | 100 109 110 | 289 316 467 |
| train-b | quiche-wide-down | 17154 19087 16130 | 27738 x x | 103 110 112 | 0 117 140 |
| train-b | quiche-wide | 22725 20251 22315 | 27902 24740 27066 | 103 112 115 | 0 2 0 |
| train-b | nginx | x x x | x x x | 63 71 67 | 6056 6448 6976 |
| train-b | caddy | x x x | x x x | 72 87 81 | 4094 3475 4194 |
| train-b | hedged-paced | x x 21971 | x x 35914 | 104 119 126 | 1233 638 59 |
| train-b | hedged-wide-down | x 42041 56820 | x x x | 109 120 121 | 642 396 525 |
| train-b | hedged-unpaced | 18924 19038 20660 | 29934 27001 28279 | 116 126 128 | 0 0 0 |
| walk-in | larkwire | 6062 6795 6455 | 7266 7918 7635 | 97 105 108 | 0 0 0 |
| walk-in | larkwire-when-late | 390 390 389 | 954 1084 1116 | 103 112 113 | 0 0 0 |
| walk-in | larkwire-always | 219 249 180 | 1008 1075 1110 | 103 112 113 | 0 0 0 |
| walk-in | tquic-min-rtt | 4768 4727 6017! | 6418 7471 7172 | 105 114 116 | 3 0 1 |
| walk-in | tquic-redundant | 2730 3459 3850 | 2816 3789 4168 | 170 189 192 | 0 0 0 |

### Floors

| Case | Stack | Small p99 | Failed |
| --- | --- | --- | --- |
| airport | larkwire | 195 189 188 | 0 0 0 |
| airport | 0.3.0 | 192 187 189 | 0 0 0 |
| airport | quinn | 194 189 189 | 0 0 0 |
| city | larkwire | 153 149 148 | 0 0 0 |
| city | 0.3.0 | 149 149 148 | 0 0 0 |
| city | quinn | 151 149 150 | 0 0 0 |
| indoors-weak | larkwire | 2136 2124 2232 | 0 0 0 |
| indoors-weak | 0.3.0 | 2200 2124 2228 | 0 0 0 |
| indoors-weak | quinn | 1748 1652 1715 | 0 0 0 |
| train-a | larkwire | 21332 24183 21643 | 0 0 0 |
| train-a | 0.3.0 | x x x | 76 150 74 |
| train-a | quinn | 19743 20480 18940 | 0 0 0 |
| train-b | larkwire | 6541 6459 5419 | 0 0 0 |
| train-b | 0.3.0 | 6537 5165 5124 | 0 0 0 |
| train-b | quinn | 5800 4993 4731 | 0 0 0 |

### A download of 20 MB

| Case | Stack | Time | Failed |
| --- | --- | --- | --- |
| city | larkwire | 22561 22807 22659 | 0 0 0 |
| city | 0.3.0 | 22643 22938 22741 | 0 0 0 |
| city | quinn | 24953 24838 23871 | 0 0 0 |
| city | quiche | 32604 31965 33915 | 0 0 0 |
| city | quiche-wide-down | 22774 22987 22954 | 0 0 0 |
