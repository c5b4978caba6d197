# One edge's figures for 0.4.0

70fe4879 ran in turn with 976cd9b (0.3.0), three times, on a 32-core AMD EPYC virtual machine that ran nothing else. Every answer was checked, and none was wrong.
Its CPUs waited for the host's for 19, 572 and 543 s in the three rounds, so only the first was undisturbed. We kept all three.

Each command is `bench/scale/run.sh` with `--links city --clients larkwire --build old=0.3.0 --build pgo=PROFILED`. `edge` is the default build. The phones are 0.4.0's, except in 0.3.0's storm.
The overloads had 16 cores, while `cache`, `cpu` or `trips` had the other 16. The four `memory` trials ran at once on eight cores each, and the storms alone.

| Command | Figure | Proxy | Runs |
| --- | --- | --- | --- |
| `cache --seconds 15` | µs an answer | pgo | 369, 415, 383 |
| | | pgo-cache | 373, 416, 385 |
| | | edge | 398, 439, 409 |
| | | edge-cache | 383, 444, 402 |
| | | old | 452, 513, 467 |
| | | nginx | 370, 440, 407 |
| | | nginx-cache | 388, 480, 422 |
| | Small p99, ms | pgo | 457, 436, 425 |
| | | old | 2,136, 2,173, 2,128 |
| | | nginx | 7,791, 8,684, 8,634 |
| | kB sent an answer | pgo | 48, 48, 49 |
| | | nginx | 66, 65, 66 |
| | Hits, % | pgo-cache | 46, 50, 53 |
| `cpu --requests small` | µs a request | pgo | 329, 313, 300 |
| | | edge | 378, 367, 349 |
| | | old | 418, 398, 385 |
| | | nginx | 478, 451, 440 |
| | | haproxy | 420, 418, 391 |
| `trips --seconds 15` | Phones a core | pgo-cache | 2,165, 1,905, 1,949 |
| | | old | 1,508, 1,851, 1,490 |
| `memory` | KiB a phone: fresh / busy / idle | pgo | 18 / 103 / 48, 18 / 390 / 80, 18 / 133 / 52 |
| | | old | 17 / 100 / 53, 17 / 376 / 88, 17 / 140 / 58 |
| | | nginx | 112 / 842 / 842, 110 / 1,203 / 1,202, 111 / 856 / 856 |
| | | haproxy | 61 / 1,168 / 243, 61 / 1,058 / 344, 60 / 1,172 / 234 |
| | Failed requests | pgo | 0, 2,704, 0 |
| | | old | 0, 4,656, 0 |
| | | nginx | 0, 0, 0 |
| | | haproxy | 156,748, 165,349, 157,924 |
| `overload --capacity 9000 --seconds 20` | Peak | old | 9,791, 8,871, 8,773 |
| | Answers a second at twice that | old | 8,177, 10,185, 5,968 |
| | Small p99, ms | old | 1,146, 1,056, 1,530 |
| `overload --peak THAT --seconds 20` | Answers a second | pgo-cache | 12,625, 10,633, 11,531 |
| | Small p99, ms | pgo-cache | 921, 993, 997 |
| `overload --capacity 11000 --times 4 --seconds 30` | Peak | pgo | 11,010, 8,331, 10,377 |
| | Peak with no tiles | | 8,811, over 12,753, 7,652 |
| | Small requests taken a second | | 6,081, 5,864, 5,470 |
| | Refused, % | | 26, 8, 29 |
| | Their p99 in the last 15 s, ms | | 703, 1,146, 769 |
| | In the first 5 s | | 7,065, 3,256, 8,017 |
| | In the next 5 s | | 5,086, 1,645, 6,192 |
| `storm --workers 1 --threads 16` | Newcomers' p50 / p99, ms | edge | 1,168 / 4,862, 2,082 / 6,554, 2,331 / 6,529 |
| | | 0.3.0 | 2,427 / 5,390, 4,477 / 9,609, 3,445 / 7,610 |
| | Newcomers that failed | edge | 0, 0, 0 |
| | | 0.3.0 | 0, 22, 0 |
| | Residents' small p99, ms | edge | 2,007, 2,566, 2,523 |
| | | 0.3.0 | 2,185, 3,666, 2,718 |
| | Residents' failed requests | edge | 31,267, 32,364, 32,032 |
| | | 0.3.0 | 3,228, 14,479, 9,489 |

The ratios to the peers are a little better than [the last ones](cost-of-waking.md#result), though nothing was done for CPU since. That is drift.
The share of small requests taken fell from 86 to 69%, but their number did not fall: it was 4,910 to 6,383 a second. The peak with no tiles, which divides it, came out higher.
