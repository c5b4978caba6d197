# Every run behind one edge's figures

Superseded by [the figures of 0.4.0](edge-figures-of-0.4.0.md). Here *Larkwire* is commit b10d8a2, and *0.1.0* is 00a40c0. They ran in turn, 0.1.0 first,
three times each and with no warm-up run, on an otherwise idle virtual machine with 32 cores (AMD EPYC, family 25). Its host had other tenants. No run is left out, and no answer was wrong.

    bench/scale/run.sh cpu --requests all small
    bench/scale/run.sh memory --proxies edge nginx
    bench/scale/run.sh cold --proxies edge

    bench/scale/run.sh crowd --workers 10 --crowds few busy many
    bench/scale/run.sh overload
    bench/scale/run.sh scaling --workers 8

Each group of three had a fresh machine. For 0.1.0, add `--larkwire PROGRAM`: the edge and our client are then that release's. The harness, the backend, the relays, the third-party
client and the peers (nginx 1.26.3 and HAProxy 3.0.11) are the same for both. Where a cell has three figures with commas, they are runs 1, 2 and 3.

## CPU for a request

One worker, with 600 phones without loss or 300 on `city`. Times are in µs for each answered request. The three proxies run at once and swap cores.

| Larkwire's runs | Edge | nginx | HAProxy | Over the cheaper peer | HAProxy's failed requests |
| --- | --- | --- | --- | --- | --- |
| All, our client, no loss | 83, 84, 78 | 129, 130, 122 | 138, 143, 134 | 0.65, 0.65, 0.64 | 0, 0, 0 |
| All, our client, `city` | 150, 154, 140 | 171, 176, 166 | 576, 569, 541 | 0.88, 0.88, 0.84 | 434, 476, 399 |
| All, third-party, no loss | 80, 81, 76 | 152, 150, 144 | 6,096, 5,460, 6,631 | 0.53, 0.54, 0.53 | 48,494, 48,466, 48,459 |
| All, third-party, `city` | 150, 147, 139 | 236, 236, 229 | 4,640, 4,462, 5,446 | 0.64, 0.63, 0.61 | 23,194, 23,214, 23,249 |
| Small, our client, no loss | 185, 182, 166 | 285, 285, 263 | 217, 214, 201 | 0.85, 0.85, 0.83 | 0, 0, 0 |
| Small, our client, `city` | 298, 342, 305 | 449, 513, 460 | 396, 465, 405 | 0.75, 0.74, 0.75 | 0, 0, 0 |
| Small, third-party, no loss | 148, 164, 135 | 224, 241, 208 | 419, 452, 396 | 0.66, 0.68, 0.65 | 3,101, 3,101, 3,101 |
| Small, third-party, `city` | 247, 256, 220 | 309, 322, 282 | 528, 538, 474 | 0.80, 0.79, 0.78 | 1,526, 1,525, 1,526 |

| 0.1.0's runs | Edge | nginx | HAProxy | Over the cheaper peer | HAProxy's failed requests |
| --- | --- | --- | --- | --- | --- |
| All, our client, no loss | 130, 125, 128 | 152, 125, 126 | 572, 145, 254 | 0.85, 1.00, 1.02 | 14,047, 0, 13 |
| All, our client, `city` | 257, 253, 257 | 254, 210, 215 | 657, 591, 605 | 1.01, 1.20, 1.20 | 514, 420, 549 |
| All, third-party, no loss | 128, 120, 126 | 187, 149, 154 | 6,670, 7,379, 7,068 | 0.68, 0.80, 0.82 | 48,484, 48,418, 48,546 |
| All, third-party, `city` | 282, 275, 277 | 264, 237, 237 | 5,772, 5,884, 5,657 | 1.07, 1.16, 1.17 | 23,179, 23,131, 23,203 |
| Small, our client, no loss | 272, 295, 276 | 253, 267, 257 | 220, 236, 226 | 1.23, 1.25, 1.22 | 0, 0, 0 |
| Small, our client, `city` | 549, 529, 531 | 462, 462, 458 | 471, 456, 473 | 1.19, 1.16, 1.16 | 0, 0, 0 |
| Small, third-party, no loss | 245, 230, 239 | 237, 231, 240 | 460, 435, 468 | 1.04, 1.00, 1.00 | 3,101, 3,101, 3,101 |
| Small, third-party, `city` | 576, 520, 598 | 336, 305, 329 | 548, 518, 525 | 1.72, 1.71, 1.82 | 1,526, 1,526, 1,526 |

No request to Larkwire's edge failed. One to 0.1.0's did (run 1, small, third-party, `city`), and two to nginx (0.1.0's run 3, all, third-party, `city`).

HAProxy's times with the third-party client are no fair comparison, because it failed so many requests. With small requests it failed nearly the same number in every run, which suggests
an incompatibility more than overload. The cause was not looked into. The ratios in those rows are to nginx.

## Memory for a phone

Growth of resident size in KiB, for each of 2,000 phones on `city`, with 6 workers. No request failed.

| Proxy | Connected | Busy | Idle again |
| --- | --- | --- | --- |
| Larkwire | 15, 16, 16 | 86, 87, 86 | 47, 46, 46 |
| nginx, with Larkwire's client | 115, 115, 114 | 813, 816, 816 | 813, 815, 816 |
| 0.1.0 | 61, 62, 61 | 149, 147, 149 | 114, 115, 115 |
| nginx, with 0.1.0's client | 134, 133, 133 | 903, 907, 901 | 903, 907, 901 |

## A cold start

7,500 phones on `city` connect to 4 workers. Waits are in ms, and "never" is a percentile that falls among failures. The edge's sockets dropped no packet.

| Build | Run | Requests | Failed | Small requests, p50 / p99 | Tiles, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| Larkwire | 1 | 129,941 | 0 | 496 / 1,799 | 2,468 / 4,649 |
| | 2 | 124,298 | 0 | 406 / 1,540 | 2,142 / 4,192 |
| | 3 | 131,904 | 0 | 505 / 1,666 | 2,507 / 4,747 |
| 0.1.0 | 1 | 123,089 | 22,712 | 2,076 / 7,545 | 4,456 / never |
| | 2 | 124,284 | 22,442 | 2,018 / 7,483 | 4,399 / never |
| | 3 | 130,070 | 25,667 | 1,759 / 6,975 | 4,162 / never |

All of 0.1.0's failures were requests shed as overload.

## Many phones

Phones on `city` use 10 workers for 15 s, and the 30,000 send at a quarter of the rate. Waits are in ms. A multiple is of the p99 of the same run's 100 phones. The edge's sockets dropped no packet.

| Build | Phones | Run | Offered/s | Failed | Small, p50 / p99 | Multiple | p99 by 5 s | Tiles, p50 / p99 | Cores: edge / phones / backend | KiB a phone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Larkwire | 100 | 1 | 789 | 0 | 139 / 193 | | 196 / 188 / 180 | 304 / 840 | 0.2 / 0.3 / 0.0 | 260 |
| | | 2 | 813 | 0 | 140 / 200 | | 280 / 218 / 182 | 305 / 1,096 | 0.3 / 0.4 / 0.1 | 259 |
| | | 3 | 826 | 0 | 139 / 193 | | 288 / 178 / 181 | 302 / 793 | 0.3 / 0.4 / 0.1 | 248 |
| | 7,500 | 1 | 63,805 | 0 | 145 / 218 | 1.13 | 263 / 199 / 194 | 313 / 844 | 8.4 / 13.3 / 2.6 | 79 |
| | | 2 | 64,052 | 0 | 150 / 238 | 1.19 | 257 / 253 / 195 | 323 / 867 | 8.6 / 13.4 / 2.6 | 81 |
| | | 3 | 63,741 | 0 | 147 / 229 | 1.19 | 278 / 200 / 195 | 317 / 846 | 8.5 / 13.4 / 2.6 | 79 |
| | 30,000 | 1 | 65,434 | 0 | 150 / 287 | 1.49 | 332 / 275 / 256 | 329 / 791 | 9.2 / 14.3 / 2.6 | 43 |
| | | 2 | 64,185 | 0 | 150 / 302 | 1.51 | 348 / 267 / 240 | 331 / 814 | 9.1 / 14.4 / 2.6 | 42 |
| | | 3 | 64,651 | 0 | 152 / 294 | 1.52 | 329 / 317 / 241 | 334 / 796 | 9.3 / 14.5 / 2.7 | 42 |
| 0.1.0 | 100 | 1 | 862 | 0 | 141 / 210 | | 235 / 219 / 188 | 303 / 791 | 0.4 / 0.5 / 0.1 | 343 |
| | | 2 | 879 | 0 | 140 / 193 | | 200 / 188 / 190 | 301 / 888 | 0.4 / 0.5 / 0.1 | 348 |
| | | 3 | 881 | 0 | 140 / 200 | | 206 / 204 / 184 | 307 / 900 | 0.3 / 0.4 / 0.1 | 345 |
| | 7,500 | 1 | 63,610 | 252,793 (26.5%) | 239 / 974 | 4.6 | 790 / 999 / 1,074 | 1,200 / never | 9.4 / 14.4 / 2.2 | 144 |
| | | 2 | 64,038 | 226,939 (23.6%) | 215 / 752 | 3.9 | 670 / 847 / 732 | 1,052 / never | 9.8 / 14.7 / 2.1 | 144 |
| | | 3 | 65,055 | 216,447 (22.2%) | 207 / 647 | 3.2 | 592 / 705 / 666 | 955 / never | 9.9 / 14.8 / 2.1 | 147 |
| | 30,000 | 1 | 65,169 | 290,947 (29.8%) | 266 / 1,214 | 5.8 | 1,178 / 1,229 / 1,245 | 1,271 / never | 9.7 / 15.4 / 2.2 | 93 |
| | | 2 | 65,270 | 249,590 (25.5%) | 232 / 1,008 | 5.2 | 965 / 1,034 / 1,012 | 1,007 / never | 9.9 / 15.2 / 2.1 | 93 |
| | | 3 | 65,645 | 252,595 (25.7%) | 229 / 943 | 4.7 | 834 / 962 / 1,001 | 1,005 / never | 10.0 / 15.5 / 2.1 | 94 |

0.1.0 fills its 10 workers and fails a quarter of the requests, so its cores are a ceiling, not what this load would cost it.

## Overload

One worker, with no loss. The peak is the best 3 s under a rising load. A fresh edge is then offered twice that for 18 s, and the second half counts. Rates are for a second.

| Build | Client | Run | Peak | Offered | Answered | Kept | Tiles lost | Small requests' p99, ms | Resident, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Larkwire | Ours | 1 | 19,794 | 40,769 | 14,611 | 74% | 83.6% | 1,178 | 392 |
| | | 2 | 18,654 | 37,041 | 16,313 | 87% | 72.9% | 309 | 359 |
| | | 3 | 20,070 | 41,364 | 14,131 | 70% | 85.4% | 1,528 | 416 |
| | Third-party | 1 | 19,451 | 39,023 | 10,691 | 55% | 88.3% | 593 | 292 |
| | | 2 | 15,895 | 31,716 | 12,477 | 78% | 73.3% | 49 | 270 |
| | | 3 | 16,245 | 32,389 | 10,321 | 64% | 81.3% | 83 | 271 |
| 0.1.0 | Ours | 1 | 10,622 | 21,666 | 8,987 | 85% | 68.1% | 159 | 250 |
| | | 2 | 13,164 | 26,449 | 11,025 | 84% | 73.3% | 125 | 298 |
| | | 3 | 12,892 | 25,400 | 11,403 | 88% | 67.8% | 109 | 291 |
| | Third-party | 1 | 11,384 | 23,026 | 11,659 | 102% | 61.8% | 92 | 231 |
| | | 2 | 13,414 | 26,982 | 8,219 | 61% | 83.9% | 142 | 258 |
| | | 3 | 12,432 | 25,083 | 9,545 | 77% | 76.6% | 153 | 245 |

The share of small requests lost was 0.0% in every run. Every failure was a request rejected unprocessed, by the edge or by our client on its behalf.

By the medians, Larkwire keeps a smaller share of its peak than 0.1.0 does, and with our client its small requests wait longer. It is offered half as much again with that client, and still answers more.
The peak and the overload are measured at different times, so a change in the machine's speed goes straight into the share.

## Scaling

Peaks in answers a second, with no loss, and how busy the workers were then. Eight edges *behind one fleet* have one worker each, and share the phones and the backend as the eight workers do.
Eight *separate* edges share only the machine.

| Build | Run | 1 worker | 8 workers | 8 edges behind one fleet | 8 separate edges | Workers over one fleet | Workers over separate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Larkwire | 1 | 20,292 (100%) | 84,721 (84%) | 89,715 (93%) | 98,146 (93%) | 0.94 | 0.86 |
| | 2 | 15,551 (99%) | 112,017 (100%) | 113,346 (100%) | over 133,167 (93%) | 0.99 | under 0.84 |
| | 3 | 17,164 (89%) | 83,263 (93%) | 80,343 (88%) | 95,831 (98%) | 1.04 | 0.87 |
| 0.1.0 | 1 | 13,285 (96%) | 60,992 (89%) | 57,486 (94%) | 70,114 (95%) | 1.06 | 0.87 |
| | 2 | 10,700 (100%) | 55,184 (96%) | 57,627 (89%) | 76,013 (97%) | 0.96 | 0.73 |
| | 3 | 14,465 (99%) | 56,684 (87%) | 57,618 (96%) | 68,544 (95%) | 0.98 | 0.83 |

In Larkwire's run 2 the load never went well past the peak of at least one separate edge, so their sum is a lower bound. The same build's peak varies by a third between runs,
so three runs cannot tell 0.99 from the aim of 0.97.
