# A launch in two round trips

## The problem

A server may send an unproven address three times what it has received: 3.6 kB for one hello. A chain of 4.1 kB so cost every launch a third round trip.

## Each lever

Virtual time, `sim --kind trips --apps starts --phones 1000 --seconds 30`, one seed. The first answer's p50 / p99 in ms. A p99 is good to about 15%.

| On `city` | Launch | Restart | kB up and down a stay |
| --- | --- | --- | --- |
| Before | 426 / 863 | 426 / 878 | 12.8, 397.8 |
| zlib alone | 425 / 766 | 425 / 844 | 12.9, 397.1 |
| A saved token alone | 426 / 867 | 295 / 596 | 12.8, 398.0 |
| Hellos at 0, 8 and 32 ms alone | 297 / 590 | 297 / 623 | 15.0, 403.1 |
| All of them, with early data | 297 / 588 | 294 / 573 | 15.8, 402.3 |
| The same without zlib | 297 / 633 | 294 / 505 | 15.9, 404.1 |
| All, with hellos at 0, 2 and 22 | 296 / 584 | 293 / 493 | 15.9, 402.4 |
| All, at 0, 2, 14 and 44 | 295 / 494 | 293 / 463 | 17.1, 402.7 |
| **All, at 0, 1, 8 and 32** | 295 / 485 | 293 / 457 | 17.0, 402.7 |

| A launch on | Before | Three hellos | **Four** | Four, and fewer later ones |
| --- | --- | --- | --- | --- |
| `rural` | 909 / 2,373 | 771 / 1,391 | 771 / 1,106 | 770 / 1,389 |
| `fading` | 427 / 736 | 296 / 625 | 294 / 616 | 294 / 624 |
| `--radio weak` | 755 / 13,975 | 668 / 14,835 | 694 / 15,400 | 690 / 15,425 |

On the weak radio the hellos queue in the uplink, and p99 is a tenth worse.

## On real sockets

Release builds in turn on an idle 32-core machine, three runs each: 400 phones on `city` for 30 s, and one worker. The last four rows are of 10,000 stays with one request of 100 bytes each.

| | Before | After |
| --- | --- | --- |
| A launch, p50 / p99 in ms | 449 / 1,031; 449 / 1,210; 453 / 1,209 | 310 / 602; 311 / 579; 312 / 607 |
| A restart | 447 / 898; 448 / 930; 451 / 1,217 | 307 / 481; 309 / 490; 311 / 533 |
| A return | 303 / 755; 304 / 752; 307 / 745 | 155 / 326; 156 / 342; 157 / 355 |
| Its 40 tiles | 771 / 1,464; 775 / 1,403; 776 / 1,265 | 639 / 1,020; 647 / 980; 645 / 1,006 |
| The edge's CPU for a launch, in µs | 635; 626; 728 | 675; 776; 764 |
| For a return | 561; 571; 673 | 676; 714; 649 |
| kB up and down for a launch | 4.2, 9.5 | 7.3, 14.2 |
| For a return | 3.9, 5.0 | 7.0, 7.2 |

So a start costs the edge about a fifth more CPU. We have not profiled that.

## Only when someone waits

Repeating every hello took repair from 0.43 to 0.74% of a clean link's bytes in connections of 40 s, and a dial to a dead edge past its bound of 20 packets. So only a dial that the app
waits for does it, and pays that. A standby's does not, nor does the simulator's warm-up.

## Compression

zlib saves 1 kB of this chain each time that it is sent, and no round trip. rustls's `zlib` feature would have changed every other TLS configuration in an app, so two
calls of miniz_oxide stand in for it. Chromium takes only Brotli, whose encoder we did not add.

## OkHttp

The app's socket factory judged an edge in a handshake over TCP, after QUIC's: four round trips to plain OkHttp's three.

| Option | Verdict |
| --- | --- |
| Ask the manager that OkHttp holds beside the factory | It need not be the one inside, which would reopen [F165](bugs/bug-F165-own-trust-manager.md). |
| Read the manager out of the factory | Closed to reflection since JDK 9, and we cannot test Android. |
| Show the factory the chain in a handshake in memory | With no private key it fails either way, and the verdict would be a guess from the error. |
| Shake hands beside the QUIC dial | Three round trips, as without Larkwire. |
| **Make the factory of the manager** | Chosen: `install` does so for the platform's, and `trust` for the app's. Any other factory still shakes hands. |

`crates/mobile/test.sh time kotlin` times a new client's first call over 120 ms with no loss. With OkHttp 3.13 and a debug build of the library, 21 times each in one JVM, in ms:

| | Median | The JVM's first | The worst other |
| --- | --- | --- | --- |
| Plain OkHttp | 370 | 452 | 379 |
| Larkwire, with the app's socket factory | 499 | 604 | 505 |
| Larkwire, with its trust manager | 251 | 260 | 253 |

The rows ran in this order, so the last one's first call found the classes loaded.
