# The figures of 0.6.0

The manual's headline was still 0.4.0's, from a link with no MTU, and many other figures were single runs on busy machines. So they were measured again, on seeds that were new and chosen beforehand. [performance.md](../docs/reference/performance.md) has the commands and the medians.

## Waits beside the peers

Commit 596d8a70 and 0.5.0 (23a23d1e) ran in turn, three times each, on 32 cores of an AMD EPYC of family 25. Each shared its turn with half of the peers, and every stack met the seeds 961 to 963. No answer was wrong. [headline.csv](../bench/plot/headline.csv) has every run of whole trips.

What to doubt:

- In three of the six turns, the machine's cores waited 130 to 160 s for the host in 212 s. A `!` marks a run in which 1% of packets left the link over 5 ms late. Those runs count like the others.
- The starts, `jittery` and rush hour ran all at once, about 55 runs on 32 cores. That was too many: every late run is among them.
- The peers run on our drivers, and [the doubts of 0.4.0](figures-of-0.4.0.md#what-to-doubt) still hold. nginx and Caddy serve a stock client, and cannot fill these links.
- The baseline (393f68a) cannot replay whole trips, so it ran only rush hour.

### Rush hour

Each cell has small requests' p99 in ms for the three seeds. `x` means that over 1% got no answer.

| Stack | city | airport | indoors-weak | train-b | train-a |
| --- | --- | --- | --- | --- | --- |
| larkwire | 271 254! 213 | 314 310! 306 | 3545 3336 3369 | 6865 6935 10232 | 27197 27656! 25281 |
| 0.5.0 | 203 234 206 | 300 307 321 | 3564 3336 3424 | 6980 7930 7299 | 26018 27607 25575 |
| baseline | 914 962 832 | 1005 945 1009 | 3875 4063 3809 | x x 24887 | x x! x |
| larkwire-standard | 493 505 502 | 564 560! 570 | 3537 3357! 3467 | 7885 8323 6623 | 27771 26804! 28082 |
| stock-client | 724 716! 694 | 678 644! 710 | 4633 4809! 4090 | 21185 x! 21709 | 28443 27165! 26001 |
| quinn | 1061 1204 1424 | 1802 1894 2028 | x 5034 4604 | x x x | x x x |
| nginx | x x x | x x x | x x x | x x x | x x x |
| caddy | x x 32358 | x x 37618 | x x x | x x x | x x x |
| quiche | 1190 744 1001 | 1349 927 980 | 4489 7500 4110 | 15720 20431 18235 | x 27230 28410 |
| quiche-wide-down | 1079 926 1058 | 1836 1601! 1491 | 4383 4276 4116 | 12911 26034! 15958 | 27509 28705! 26051 |
| quiche-wide | 1483 1363! 1528 | 1864 1936! 1887 | 5140 4985 4489 | 23511 22987! 21987 | 29688 30081! 28148 |
| hedged-paced | 426 285 317 | 361 430 337 | 4260 4227 4022 | 17154 21152 x | 27705 26952 24936 |
| hedged-wide-down | 325 309! 293 | 567 538! 537 | x 4112! 3967 | x 20906 45580 | x 28344! 27099 |
| hedged-unpaced | 414 649! 417 | 741 837! 769 | 4366 4403! 4100 | 16925 20218! 19792 | 28410 28148! 27312 |

**A false alarm.** On `city` that looked like a regression of 23%. So both builds ran side by side with no peers, on the seeds 1001 to 1012. The median is 201 ms for 0.6.0, 208 with its phones on one thread, and 206 for 0.5.0, whose phones always have one. Every build leaps to about 250 now and then, since the p99 [lies on a step](a-beat-by-distance.md). In virtual time, eight seeds gave medians of 187 and 183.

| Build | Small p99 in ms |
| --- | --- |
| 0.6.0 | 193, 206, 199, 211, 196, 251, 196, 196, 202, 204, 210, 200 |
| With one thread | 218, 252, 215, 254, 192, 217, 200, 215, 189, 192, 217, 191 |
| 0.5.0 | 196, 235, 267, 198, 256, 208, 213, 212, 199, 188, 203, 191 |

### Starts

Each cell has the first answer's p50/p99 in ms for the three seeds.

| Stack | A launch | A return | A restart |
| --- | --- | --- | --- |
| larkwire | 311/482 315/654! 313/486 | 153/341 164/473! 159/348 | 153/211 169/424! 157/246 |
| 0.5.0 | 313/528 314/605 316/553 | 155/328 158/335 158/354 | 316/466 314/515 317/497 |
| quinn | 488/3527 480/4817 450/2984 | 192/2767 178/1981 191/2165 | 191/5280 179/2378 190/1883 |
| nginx | 837/12378 955/17498 1292/18072 | 568/x 412/x 542/x | 438/x 413/x 556/x |
| caddy | 674/4620! 650/3922 615/4645! | 204/2990! 191/3457 221/2020! | 203/2890! 190/3269 201/3015! |
| quiche | 552/3437 519/4219 540/2898 | 362/10920 369/3150 367/4215 | 364/5296 355/3357 376/3615 |
| quiche-wide-down | 333/3058 380/3195! 337/2691 | 187/2720 202/2111! 190/2855 | 186/2275 194/2306! 202/3252 |
| quiche-wide | 338/6226 463/4424! 346/3893 | 193/3985 199/3238! 188/2994 | 188/2966 200/2241! 208/4071 |
| hedged-paced | 311/1828 315/3881 321/3990! | 170/2054 168/3006 178/4354! | 176/3402 170/2236 176/3504! |
| hedged-wide-down | 309/4809 317/4207! 313/2507 | 171/2902 185/2357! 173/2904 | 169/2808 179/17367! 179/2986 |
| hedged-unpaced | 308/3953 315/4854 310/3090 | 168/2080 177/1917 173/2345 | 167/3191 178/3135 170/2204 |

## One edge

Commit dbaf39b9 ran beside 0.5.0 and nginx 1.30.6 on the same kind of machine, with the seeds 971 to 973. The packaged build is that of `scripts/build-profiled.sh`, started with `MIMALLOC_ALLOW_THP=1`. The rows of trips are `scale.py cache --seconds 25`, three at a time on separate cores. No request failed, and no answer was wrong. One program's figure differs by up to 35% between runs, and its ratio to nginx by far less.

| µs an answer | Packaged | Default | 0.5.0 | nginx |
| --- | --- | --- | --- | --- |
| `--links clean`, with a cache | 255, 257, 204 | 294, 305, 239 | 355, 370, 294 | 819, 830, 668 |
| `--links clean --apps held-out` | 268, 343, 259 | 309, 389, 298 | 373, 494, 373 | 860, 1065, 843 |
| `--links city --tile-percent 15`, with a cache | 217, 208, 163 | 234, 239, 187 | 291, 306, 245 | 442, 446, 386 |
| `--links city`, with a cache | 322, 325, 269 | 347, 358, 286 | 425, 421, 347 | |
| Its small p99 in ms | 449, 460, 446 | 455, 453, 456 | 404, 449, 447 | |
| `--links city --apps held-out` | 360, 450, 345 | 368, 475, 363 | 448, 586, 437 | |
| Its small p99 in ms | 444, 457, 393 | 428, 456, 412 | 423, 395, 375 | |
| `newcomers` | 738, 673, 625 | 868, 765, 752 | 1003, 898, 852 | 2720, 2242, 2200 |
| `memory`, KiB when busy | 94, 90, 90 | 97, 94, 91 | 112, 102, 100 | |
| KiB when idle again | 32, 30, 30 | 33, 32, 32 | 51, 48, 47 | |
| `steps.py`, with no steps | | 88, 83, 78 | 98, 92, 83 | 116, 110, 105 |
| With the steps | | 96, 91, 83 | | 120, 112, 107 |

A default build takes 15 to 19% less than 0.5.0 on full trips, and the packaged build 2 to 16% less again. Small requests pay 5 ms of their median for the slower beat.

In `reports.py`, the header added 0.4, 0.7 and 0.5 µs, the log 17.8, 19.5 and 15.2, spans at 1% -0.9, 1.2 and 0.4, and all spans 20.2, 24.5 and 23.5.

### Other protocols

Each run was `protocols.py --repeats 1`. Over TCP a default build is no better than 0.5.0 on small requests, and the profile is worth about a quarter.

| µs a request | Packaged | Default | 0.5.0 | nginx |
| --- | --- | --- | --- | --- |
| `h1 http GET small` | 52, 60, 46 | 66, 88, 77 | 88, 78, 70 | 43, 71, 46 |
| `h1 http GET tile` | 64, 92, 61 | 84, 109, 85 | 109, 125, 119 | 91, 123, 102 |
| `h1 http GET large` | 10400, 16200, 7800 | 11800, 18800, 11200 | 13600, 16400, 13800 | 15600, 20600, 12400 |
| `h1 http POST small` | 68, 103, 61 | 90, 142, 84 | 102, 161, 83 | 47, 88, 42 |
| `h1 http PUT small` | 159, 205, 163 | 187, 252, 187 | 202, 264, 178 | 40, 76, 50 |
| `h1 http PUT large` | 24200, 26200, 25600 | 24000, 23400, 24800 | 26800, 31600, 28400 | 16800, 22000, 17000 |
| `h2 http GET small` | 40, 47, 38 | 53, 56, 57 | 64, 63, 55 | 35, 38, 36 |
| `h2 http GET tile` | 61, 73, 56 | 73, 88, 61 | 103, 119, 89 | 78, 91, 62 |
| `h2 http GET large` | 17200, 22600, 15800 | 18600, 24400, 15200 | 26400, 28400, 28200 | 19400, 21200, 18600 |
| `h2 http POST small` | 74, 80, 54 | 92, 87, 77 | 94, 90, 62 | 47, 49, 32 |
| `h2 http PUT small` | 139, 163, 134 | 180, 203, 144 | 165, 187, 172 | 35, 40, 37 |
| `h2 http PUT large` | 23400, 28800, 22200 | 22600, 32200, 24800 | 27400, 31000, 27400 | 17400, 18200, 16600 |
| `h2 https GET small` | 45, 61, 56 | 59, 81, 68 | 60, 83, 65 | 49, 59, 41 |
| `h2 https GET tile` | 93, 99, 87 | 100, 146, 89 | 117, 160, 116 | 102, 157, 116 |
| `h2 https GET large` | 14200, 21800, 13800 | 12800, 18600, 15600 | 20800, 26000, 19800 | 19000, 20800, 18000 |
| `h2 https POST small` | 57, 72, 53 | 88, 91, 87 | 82, 109, 72 | 45, 58, 34 |
| `h2 https PUT small` | 326, 416, 318 | 386, 484, 362 | 1223, 1423, 1281 | 39, 41, 42 |
| `h2 https PUT large` | 25600, 24200, 24200 | 25400, 23800, 24000 | 29800, 32000, 30400 | 20400, 21000, 21600 |
| `h2 h2c GET small` | 41, 46, 43 | 50, 61, 56 | 51, 58, 53 | 70, 67, 60 |
| `h2 h2c GET tile` | 74, 94, 66 | 85, 110, 87 | 111, 164, 116 | 101, 129, 119 |
| `h2 h2c GET large` | 18200, 19800, 18600 | 19000, 26800, 26200 | 23400, 32400, 25200 | 13000, 19600, 13600 |
| `h2 h2c PUT small` | 50, 55, 51 | 51, 63, 56 | 53, 58, 59 | 46, 38, 45 |
| `h3 http GET large` | 17400, 22800, 18600 | 16800, 24800, 20200 | 18200, 21600, 20000 | 19800, 28400, 25000 |
| `h3 http PUT large` | 29200, 33000, 30800 | 31000, 33800, 34000 | 37000, 35600, 36200 | 65600, 70000, 72200 |

## A city's cache, and settling

These are of dbaf39b9 too, all side by side. The machine's cores waited 311, 208 and 76 s for the host in 140 s, and the waits follow that order.

| `city.py` | Three runs |
| --- | --- |
| Fetches over distinct tiles: apart; a shield; shared | 1.70, 1.75, 1.79; 1.00 each; 1.00 each |
| The edges' µs an answer there | 952, 888, 837; 1229, 1104, 1039; 1361, 1280, 1215 |
| Hits in %: shared with 32 MiB each; one cache | 56.7, 57.9, 54.3; 60.4, 63.0, 60.8 |
| Tiles' p99 after the fault: spared; killed; frozen | 4324, 3720, 3221; 4564, 3833, 3133; 4928, 3920, 3159 |
| The same with no link | 187, 107, 120; 242, 269, 233; 258, 195, 285 |

One tile failed, in the first run with a frozen edge on `city`. The count includes phones that had moved to that edge, and we did not trace whose it was.

| `settling.py`, caught payments' p99 in ms | Killed | Paused | Cut off |
| --- | --- | --- | --- |
| An edge | 1047, 1003, 699 | 1022, 724, 986 | 1022, 801, 700 |
| A backend | 797, 887, 905 | 992, 1134, 1016 | 771, 774, 906 |

## After the last fixes

Commit de54690f, whose crates are those of f09787ab, and 0.5.0 ran in turn, three times each. The host took under 8 s from any turn. No answer was wrong, and no request of a whole trip failed. Each turn had three of the seeds 1101 to 1109.

| Small p99 on whole trips, ms | 0.6.0 | 0.5.0 | Geometric mean of the ratios | Its standard error |
| --- | --- | --- | --- | --- |
| city | 387 343 348 336 387 390 352 345 438 | 390 375 370 328 358 428 362 439 444 | 0.953 | 0.030 |
| airport | 444 409 424 441 439 472 411 397 431 | 441 455 428 419 408 472 414 456 448 | 0.981 | 0.023 |
| indoors-weak | 3437 3449 3555 3715 3299 3701 3617 3656 3621 | 3434 3449 3430 3475 3553 3705 3561 3678 3731 | 1.001 | 0.013 |
| train-b | 7975 7070 6566 8262 7623 7528 9093 9683 7700 | 8716 6992 6566 7897 8163 7291 8446 8184 7983 | 1.015 | 0.026 |
| train-a | 27001 28115 25608 28606 25051 28852 27902 23118 28606 | 26935 27886 25772 28082 25051 28656 27656 22938 28180 | 1.007 | 0.003 |

So no recording is 3% worse, but nine seeds cannot rule that out on `train-b`.

| `scale.py cpu --links city`, µs an answer | Packaged | Default | 0.5.0 | nginx |
| --- | --- | --- | --- | --- |
| Rush hour | 141, 129, 128 | 151, 141, 147 | 175, 160, 171 | 316, 301, 308 |
| Its small p99 in ms | 286, 276, 273 | 268, 275, 218 | 272, 213, 268 | 43057, 40894, 40993 |
| Its ride updates alone | 307, 280, 269 | 351, 316, 305 | 458, 411, 409 | 553, 513, 487 |
| Their p99 in ms | 268, 274, 282 | 262, 275, 262 | 264, 270, 253 | 1895, 1674, 1588 |
| `protocols.py`, `h2 h2c PUT large` | 23800, 27000, 27000 | 23000, 23800, 27800 | 39200, 35000, 34000 | 16600, 15200, 17000 |

The first attempt at those rows ran into our own limit of 150 s. nginx takes over 40 s to work off ten seconds of rush hour, which probably explains those of `scale.py`. `stored.py` had failed there too, probably because nginx had no `/var/lib/nginx`.

| `stored.py`, µs a request | Plain | zstd | gzip | nginx's gzip |
| --- | --- | --- | --- | --- |
| Cached, 2 kB | 35, 34, 38 | 41, 36, 42 | 35, 37, 43 | 62, 72, 94 |
| Cached, 50 kB | 50, 57, 63 | 45, 45, 48 | 51, 43, 65 | 675, 578, 562 |
| Not cached, 2 kB | 101, 85, 80 | 162, 133, 132 | 147, 155, 141 | 73, 85, 78 |
| Not cached, 50 kB | 114, 113, 103 | 492, 442, 479 | 733, 711, 749 | 539, 509, 537 |

| `faults.py` and `failover.py` | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| Writes' p99 after a tunnel of 12 s, in s | 0.68, 0.67, 0.58 | 0.59, 0.65, 0.62 |
| After 40 s | 1.26, 1.38, 1.24 | 1.32, 1.38, 1.48 |
| Begun at a sick edge | 0, 1, 3 | 6, 0, 6 |
| Open writes after a pause, p99 / worst in s | 0.87 / 1.27, 0.91 / 1.33, 0.94 / **2.88** | 0.99 / 1.26, 0.94 / 1.21, 0.94 / 1.47 |
| Failed after short rests | 475, 470, 465 | 472, 470, 469 |
| A killed edge: p99 of the next 5 s / of those begun there | 0.58 / 0.65, 0.59 / 0.64, 0.56 / 0.61 | 0.53 / 0.58, 0.59 / 0.63, 0.56 / 0.60 |
| A frozen edge | 0.55 / 0.60, 0.57 / 0.60, 0.56 / 0.59 | 0.54 / 0.60, 0.57 / 0.60, 0.54 / 0.58 |
| A download of 20 MB, in s | 22.7, 22.7, 22.6 | 22.7, 22.9, 22.6 |

**Writes after the long tunnel take about twice as long as in 0.4.0,** which had 0.68 to 0.76 s. 0.5.0 has the same as 0.6.0. These scenes had only two cores, on a link that now has an MTU, so the cause may not be in the code. We did not look for it, or for that of the one write of 2.88 s.

The tables of [where the time goes](where-the-time-goes.md) and of [one edge at its target](one-edge-at-its-target.md#where-the-time-goes) stand, since none of these runs was at their size.

## What left the manual

The columns of 0.3.0 and 0.4.0 are in [figures-of-0.4.0](figures-of-0.4.0.md), and 0.5.0 beside 0.4.0 is in [cost-of-the-fixes](cost-of-the-fixes.md#050). The ratios on a busy Xeon are in [a-beat-by-distance](a-beat-by-distance.md#beside-050-and-nginx). The page as it stood at 538281f2 has the rest.
