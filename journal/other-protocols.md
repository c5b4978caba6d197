# TCP clients, other backends and long bodies, beside nginx

**Problem.** Every figure of the edge's cost was for HTTP/3 and a plain HTTP/1.1 backend. `bench/scale/protocols.py` times the other pairings at saturation, with one core for each proxy in turn, and nginx 1.30 as both the peer and the origin.

**What it found in 0.5.0, and what was done.**

| Gap | Cause | Change | Its own gain |
| --- | --- | --- | --- |
| A small PUT to a TLS backend cost over 40 times nginx's | A bare 204 [ends its connection](framing.md), and the origin picked P-384 whenever it was offered | P-384 is offered only after a handshake without it has failed | 1,255 to 318 µs |
| Tiles and downloads to TCP clients | Each read was of 8 KiB | 64 KiB while memory is plentiful, charged until the piece is dropped | 8 to 27% at a plain backend |
| Long uploads | Each 64 KiB went to the spool's thread and back, and was then copied and written 16 KiB at a time | Steps double, up to 256 KiB, while they fill within 20 ms. Pieces of 64 KiB are written from where they lie | 9 to 25% for 8 MB |

The changes ran in one build, and each row's gain is that of the cases which only it touches.

**A near HTTP/2 backend.** An HTTP/2 backend's window grows only if it is read within two round trips, and to a near backend a busy worker's own beat is longer than that. So the window stays at 32 KiB. Beside 150 phones, a download of 8 MB over HTTP/3 took 565 to 599 ms in ten runs. With the round trip taken as at least 5 ms it took 89 to 144 ms. That is probably also the slow row `h3 h2c GET large` below. The edge now takes it as at least 6 ms, which is [the longest beat](a-beat-by-distance.md).

**Wrong guesses.**

- Steps of 256 KiB for every upload failed two tests, rightly: a thousand slow phones would have kept their photos in memory.
- Steps then doubled up to 1 MiB. A body's last step is never written, so a waiting upload kept up to that much in memory and off its share of the disk, and a test of that share failed when the steps fell so. They now stop at 256 KiB. The uploads of 8 MB below were timed before that, so their gain may be a little less.
- The 40 times looked like a fault of reuse. It is the price of the rule on stray bodies, which had not been measured: 87 µs against 50 without TLS, and 318 against 45 with it. The rule stays, since no probe can tell a stray body from its own answer.

**What is left.** Small requests from an HTTP/2 client to an HTTP/2 backend cost 2 to 30% more than in 0.5.0, before [the changes below](#small-requests-over-tcp). A write to an HTTP/1.1 backend is followed by a probe, so it costs two requests. A small read from an HTTP/2 client is 1.5 to 1.7 times nginx's. Its profile is flat, over h2, a task for each stream and two conversions of the head, and only a short way like HTTP/3's would change that. A long upload is spooled by both proxies, and the edge copies it more often.

Each cell has the median µs of CPU for a request, the worst of three runs in brackets, and the µs of wall time. The names give the client, the backend, the method and the size: 400 B, 25 kB, 300 kB or 8 MB. A PUT gets a bare 204, and a POST a short 200. Other work ran on the machine's other cores. The run was cut off before the last four cases.

| Case | This change | 0.5.0 | nginx | Over nginx |
| --- | --- | --- | --- | --- |
| h1 http GET small | 36 (36), 40 | 38 (39), 43 | 29 (31), 34 | 1.25 |
| h1 http GET tile | 45 (48), 56 | 51 (55), 62 | 51 (55), 56 | 0.88 |
| h1 http GET medium | 251 (251), 287 | 274 (320), 363 | 320 (434), 380 | 0.79 |
| h1 http GET large | 7,059 (7,059), 8,047 | 8,235 (8,824), 9,219 | 7,647 (8,235), 9,013 | 0.92 |
| h1 http POST small | 51 (54), 56 | 47 (55), 52 | 29 (29), 34 | 1.75 |
| h1 http PUT small | 98 (99), 103 | 87 (93), 96 | 31 (32), 34 | 3.19 |
| h1 http PUT medium | 982 (1,027), 1,060 | 1,027 (1,073), 1,109 | 594 (639), 809 | 1.65 |
| h1 http PUT large | 17,059 (17,647), 19,778 | 19,412 (21,176), 21,273 | 12,353 (13,529), 14,236 | 1.38 |
| h2 http GET small | 38 (39), 41 | 38 (38), 41 | 22 (22), 25 | 1.73 |
| h2 http GET tile | 61 (61), 66 | 77 (84), 85 | 48 (48), 55 | 1.27 |
| h2 http GET medium | 342 (365), 390 | 434 (548), 481 | 320 (388), 370 | 1.07 |
| h2 http GET large | 9,412 (10,588), 11,440 | 12,941 (14,706), 14,372 | 10,000 (10,000), 10,971 | 0.94 |
| h2 http POST small | 50 (57), 52 | 51 (52), 53 | 20 (22), 25 | 2.43 |
| h2 http PUT small | 87 (87), 90 | 85 (86), 88 | 23 (23), 24 | 3.75 |
| h2 http PUT medium | 936 (982), 982 | 982 (982), 1,034 | 479 (479), 607 | 1.95 |
| h2 http PUT large | 17,647 (17,647), 20,087 | 19,412 (19,412), 20,810 | 12,353 (12,353), 13,666 | 1.43 |
| h3 http GET large | 17,647 (17,647), 43,748 | 17,059 (17,647), 44,159 | 17,647 (18,235), 36,892 | 1.00 |
| h3 http PUT large | 25,882 (26,471), 67,872 | 30,000 (30,000), 68,032 | 41,765 (44,118), 61,791 | 0.62 |
| h2 https GET small | 34 (44), 37 | 41 (41), 44 | 22 (25), 25 | 1.53 |
| h2 https GET tile | 74 (80), 80 | 90 (109), 100 | 74 (77), 83 | 1.00 |
| h2 https GET medium | 457 (479), 519 | 594 (616), 641 | 434 (502), 494 | 1.05 |
| h2 https GET large | 9,412 (9,412), 10,363 | 12,941 (14,118), 14,506 | 10,000 (10,000), 11,010 | 0.94 |
| h2 https POST small | 45 (54), 49 | 55 (64), 58 | 23 (26), 26 | 1.94 |
| h2 https PUT small | 318 (329), 323 | 1,255 (1,591), 1,261 | 29 (31), 30 | 10.90 |
| h2 https PUT medium | 1,279 (1,301), 1,350 | 2,603 (2,785), 2,685 | 616 (662), 659 | 2.07 |
| h2 https PUT large | 18,824 (21,176), 21,847 | 23,529 (23,529), 25,441 | 15,294 (15,294), 16,244 | 1.23 |
| h3 https GET large | 18,235 (18,824), 46,123 | 18,235 (18,824), 46,136 | 19,412 (19,412), 37,685 | 0.94 |
| h3 https PUT large | 28,824 (29,412), 73,630 | 34,118 (34,118), 76,508 | 47,059 (47,647), 68,191 | 0.61 |
| h2 h2c GET small | 44 (44), 47 | 38 (42), 41 | 47 (52), 1,400 | 0.94 |
| h2 h2c GET tile | 77 (90), 81 | 100 (106), 106 | 80 (80), 1,422 | 0.96 |
| h2 h2c GET medium | 502 (548), 550 | 731 (731), 780 | 297 (342), 374 | 1.69 |
| h2 h2c GET large | 11,176 (12,941), 13,350 | 14,118 (16,471), 16,989 | 7,647 (8,824), 8,510 | 1.46 |
| h2 h2c PUT small | 51 (52), 54 | 39 (48), 43 | 22 (28), 26 | 2.33 |
| h2 h2c PUT medium | 1,005 (1,027), 1,026 | 1,233 (1,233), 1,287 | 411 (502), 457 | 2.44 |
| h2 h2c PUT large | 21,176 (22,941), 31,275 | 28,235 (28,235), 32,747 | 14,118 (14,118), 18,189 | 1.50 |
| h3 h2c GET large | 77,647 (84,706), 1,179,202 | 62,353 (69,412), 985,301 | 30,000 (30,000), 92,514 | 2.59 |
| h3 h2c PUT large | 39,412 (40,000), 122,029 | 48,824 (50,000), 113,738 | 59,412 (60,000), 98,372 | 0.66 |
| h2 h2 GET small | 57 (58), 62 | 54 (55), 62 | 36 (38), 43 | 1.56 |
| h2 h2 GET tile | 109 (113), 118 | 119 (119), 127 | 96 (100), 100 | 1.13 |
| h2 h2 GET medium | 753 (753), 815 | 936 (936), 1,001 | 571 (594), 631 | 1.32 |
| h2 h2 GET large | 16,471 (16,471), 18,117 | 20,000 (21,176), 21,502 | 11,765 (11,765), 13,483 | 1.40 |
| h2 h2 PUT small | 61 (63), 67 | 60 (60), 65 | 109 (408), 114 | 0.56 |

## Small requests over TCP

Callgrind counted 134,000 instructions for a small PUT from HTTP/2 to HTTP/2. h2's two connections are 53,000 of them, and copying is 13,000. We had blamed the conversions of the response's head, which are 4,000.

These went in together, and were not timed apart:

- Each request woke its connection's idle timer twice, through a channel. That timer now looks only when the connection could first have been idle for long enough.
- A connection polled three tokens and a timer at every turn. They are now polled only once they have been woken.
- Each request made a channel with room for 32 interim responses, and spelt `alt-svc` anew.
- The runtime copied a request's task about nine times, and now copies a pointer.
- Three waits set a timer although what they waited for was there.

On a busy Xeon, as medians of five runs, in µs of CPU a request. Runs of one program differed by up to a quarter, so this shows only that the gain is small, and that no large loss against 0.5.0 is left between two HTTP/2 ends.

| Case | After | Before | 0.5.0 | nginx |
| --- | --- | --- | --- | --- |
| h1 http GET small | 33 | 33 | 35 | 23 |
| h1 http POST small | 41 | 42 | 35 | 17 |
| h2 http GET small | 28 | 30 | 32 | 16 |
| h2 http POST small | 48 | 51 | 49 | 19 |
| h2 h2c GET small | 32 | 30 | 30 | 39 |
| h2 h2c PUT small | 46 | 48 | 47 | 23 |

The gap to nginx stays at 1.4 to 2.5 times. Each head is decoded twice, since h2 must not see the original, and two fifths of the instructions are below h2's connections. Closing it would take an HTTP/2 of our own.
