# Measuring whole trips

## The problem

The main number is the p99 wait of small requests, and the reference workload flatters it. Its connections are warm, its tiles are 8 kB,
every small response fits one packet, and every request has a `priority`. On `city` it gives 186 ms. [A study](studies/README.md) took those
favours away one at a time, and found waits of 0.8 to 1.7 s. No command could measure that, so no change could be judged by it.

The new workloads were to have stays of under a minute, 1 or 2 requests a second, tiles of about 50 kB of which a twentieth get half of the
requests, API responses from 100 bytes to 30 kB, often with no length, mostly no `priority`, and a chain of 4 kB. Models chose those figures
and wrote the six apps. None is a recording. Tests hold the apps to the figures.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does a cancelled tile count as? | Its wait until the pan | Leaving it out: a slower stack loses its slowest tiles, and looks faster. Counting it as failed: a quick flick cancels tiles on any transport, about 4% of requests on `city`, so every p99 would be "no answer" |
| How does a connection end between stays? | The phone closes it when its last request ends | Waiting for the idle timeout takes 300 s for each return. The price is that an edge holds no idle connections, so `scale.py memory` still measures those |
| What if a request is open when the next stay begins? | The connection goes on, and the stay counts as no start | Failing the request would blame the transport for the short gaps of the workload. Starts on very bad links are thus a sample of the luckier ones, and the report counts the others |
| Where do tunnels live? | In the link, for each phone by its number | In the workload, each peer's client would have to drop its own packets |
| Where does a file keep all this? | Three optional keys | A second kind of line would break every reader of the form |
| How is a cached tile checked? | By its body. Another request's fingerprint passes only with the tile's `cache-control`, and `age` or nginx's name | Passing it for every tile would end the header check for five requests in six. A nonce header would change the header bytes that are measured |
| Whose bytes are "the best peer's"? | Those of the peer that fails and cancels the fewest | The first table gave Caddy's 51 MB against our 98. It had cancelled 56% of its requests |

The simulator's output for the earlier workloads is the same to the byte as that of 0.3.0, on four mixes of flags.

## The peers at their best

- All of them resume, and send reads in early data. A counter shows that it was accepted: in 100% of the returns and restarts of quinn and quiche in the baseline.
  They keep tickets across a restart, which rustls could not really do.
- nginx 1.26 cannot take early data over QUIC with OpenSSL, and conda-forge's 1.31 has no HTTP/3. Debian's testing suite has 1.30, which does.
- The relay gave each new socket a new IP address, so no address token could ever work through it. A phone now keeps its address, and changes its port.
- With early data, quiche hung in about 3% of starts. Its server had spent the amplification limit on responses, a handshake packet was lost, and its client had set no
  timer. Our driver now repeats the hello every 200 ms, which took the unfinished requests of one run from 25 to 1. About 1% of its starts still stall for seconds, with
  the client's Finished not arriving. We did not find why, so it may be our driver's fault, and quiche's p99s of starts may be too high. quinn's are no better.
- nginx and Caddy cannot fill a link that loses 8%. In one trial with the stock client they cancelled 77 and 56% of requests, and plain quiche 13%. So the baseline leaves those three out,
  with two of the three hedging tunings. No peer was tuned anew for large tiles.

## The baseline

This is the product of 0.3.0 with the first fixes after it (ff35760), on a shared 32-core AMD EPYC. Runs on real sockets had four cores to themselves. A figure is the
median of three runs, with any worse run in brackets. No answer was wrong.

### In virtual time

    larkwire sim --kind trips --link city --phones 1000 --seed 1 [--priority | --apps starts --seconds 30]     # seeds 1 to 3

A run of 120 s has 195,000 requests and takes 25 to 33 s of CPU. No request failed.

| The tuning apps, in ms | As they are | All with `priority` | Ratio |
| --- | --- | --- | --- |
| Small requests, p99 | 1,054 | 596 (604) | 1.77 |
| Those of up to 3 kB on a live connection, p99 | 782 (800) | 180 | 4.3 |
| Tiles, p50 | 764 (766) | 772 (775) | 0.99 |
| Tiles, p99 | 2,884 (2,892) | 2,886 (2,894) | 1.00 |
| MB on the links | 9,046 (9,051) | 9,072 (9,077) | 1.00 |

| p50 / p99 in ms | First answer | 40 tiles of 8 kB | The tuning apps' first screen |
| --- | --- | --- | --- |
| Launch | 427 / 881 (884) | 889 / 1,494 (1,499) | 2,202 / 3,361 (3,369) |
| Return | 286 / 732 (734) | 746 / 1,303 (1,328) | 1,936 / 3,230 (3,287) |
| Restart | 426 / 879 (889) | 888 / 1,448 (1,519) | 1,843 / 3,310 (3,312) |

These agree with the study, whose prototype gave 430 / 874 and 882 / 1,515 for a launch. Forty tiles of 50 kB need 2.2 s of `city`'s downlink, so an aim of 650 ms
for a return's 40 tiles can only be of 8 kB tiles. That is why the app `starts` exists.

### Beside the peers

    bench/run.sh --traces FOLDER --cases trips --stacks larkwire,quinn,quiche-wide-down,quiche-wide,hedged-wide-down \
        --phones 50 --trip-seconds 75 --seed 31

These are the held-out apps, on `city` and on [the four newer recordings](studies/recordings.md#newer-recordings). Fifty phones make about 850 small requests and, in `starts`, 130 launches,
so a p99 here rests on a handful of them. Peers' clients wait until 30 s after the run. Larkwire's gave up after a silence of 10 s.

| case | stack | interactive p99 | connected, to 3 kB, p99 | tile p50 | tile p99 | cancelled | failed | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| city-trips | larkwire | 1,219 (1,269) | 517 (522) | 770 (813) | 2,953 (2,957) | 3.68% (4.20%) | 0 | 288.2 (302.8) |
| city-trips | best peer | 3,355 (3,652) | 1,905 (2,111) | 966 (1,015) | 3,643 (3,951) | 6.35% (6.71%) | 0 | 289.1 (300.5) |
| city-trips | hedging peer | 2,120 (2,822) | 451 (665) | 1,026 (1,042) | 4,481 (5,411) | 6.72% (6.73%) | 0 | 298.2 (309.6) |
| city-trips-priority | larkwire | 625 (647) | 193 (202) | 788 (828) | 3,011 (3,021) | 3.83% (4.18%) | 0 | 290.2 (303.9) |
| city-trips-priority | best peer | 2,134 (2,499) | 1,716 (2,712) | 991 (998) | 3,715 (3,750) | 6.10% (7.19%) | 0 | 288.7 (302.2) |
| city-trips-priority | hedging peer | 2,140 (no answer) | 416 (no answer) | 1,000 (1,053) | 4,502 (9,413) | 6.71% (7.66%) | 0 (0.37%) | 297.1 (305.4) |
| city-tunnels-trips | larkwire | no answer | no answer | 848 (917) | no answer | 8.21% (8.43%) | 1.59% (1.69%) | 275.9 (283.2) |
| city-tunnels-trips | best peer | 20,201 (21,348) | 22,987 (28,426) | 1,111 (1,237) | 12,313 (12,870) | 13.32% (13.65%) | 0 (0.02%) | 342.0 (353.0) |
| city-tunnels-trips | hedging peer | 49,349 (no answer) | 48,103 (no answer) | 1,157 (1,282) | 16,204 (22,413) | 15.38% (16.66%) | 0 (0.28%) | 264.4 (278.7) |
| airport-trips | larkwire | 2,693 (2,791) | 1,260 (1,291) | 1,038 (1,143) | 5,644 (5,652) | 6.89% (7.59%) | 0 | 275.6 (286.8) |
| airport-trips | best peer | 4,600 (6,189) | 3,174 (6,083) | 1,488 (1,545) | 5,620 (5,657) | 9.06% (9.93%) | 0 | 283.2 (294.6) |
| airport-trips | hedging peer | 1,969 (2,990) | 825 (994) | 1,532 (1,619) | 5,702 (5,865) | 9.75% (9.80%) | 0 | 292.3 (302.5) |
| indoors-weak-trips | larkwire | 4,119 (4,211) | 3,226 (3,588) | 1,144 (1,238) | 6,898 (7,303) | 8.12% (8.63%) | 0 | 277.9 (288.3) |
| indoors-weak-trips | best peer | 8,806 (no answer) | 6,070 (no answer) | 1,504 (1,727) | 8,385 (13,902) | 11.16% (13.16%) | 0 (0.25%) | 282.5 (283.1) |
| indoors-weak-trips | hedging peer | 7,070 (no answer) | 4,116 (no answer) | 1,521 (1,729) | 12,362 (13,910) | 11.05% (13.79%) | 0 (0.28%) | 288.6 (289.5) |
| train-a-trips | larkwire | no answer | no answer | 1,522 (1,572) | no answer | 21.37% (24.14%) | 3.82% (3.99%) | 223.7 (224.8) |
| train-a-trips | best peer | 37,913 (no answer) | 36,241 (37,847) | 1,715 (1,797) | 18,448 (19,399) | 27.57% (30.31%) | 0.04% (0.11%) | 236.6 (243.4) |
| train-a-trips | hedging peer | 31,752 (48,202) | 31,048 (35,586) | 1,892 (1,911) | 18,465 (19,399) | 28.73% (30.21%) | 0 (0.07%) | 244.0 (244.3) |
| train-b-trips | larkwire | 8,667 (9,576) | 7,094 (8,970) | 2,572 (2,853) | 15,327 (15,720) | 21.15% (23.39%) | 0 | 236.7 (243.4) |
| train-b-trips | best peer | 20,152 (53,674) | 18,317 (51,905) | 3,133 (3,531) | 16,581 (18,366) | 25.32% (29.27%) | 0 | 243.7 (251.4) |
| train-b-trips | hedging peer | 32,571 (62,816) | 29,917 (66,486) | 3,217 (3,867) | 18,940 (20,201) | 27.21% (29.40%) | 0 (0.12%) | 250.9 (251.6) |

| in ms | larkwire | best peer | hedging peer |
| --- | --- | --- | --- |
| launch, first answer p50 | 444 (450) | 342 (350), quiche-wide | 306 (308), hedged-wide-down |
| launch, first answer p99 | 924 (1,265) | 3,029 (7,832), quiche-wide-down | 4,174 (7,799), hedged-wide-down |
| launch, first screen p50 | 912 (933) | 973 (1,005), quiche-wide | 987 (1,061), hedged-wide-down |
| launch, first screen p99 | 1,438 (1,732) | 3,705 (5,001), quiche-wide-down | 5,001, hedged-wide-down |
| return, first answer p50 | 301 (302) | 186 (188), quinn | 165 (167), hedged-wide-down |
| return, first answer p99 | 756 (1,079) | 2,763 (3,146), quiche-wide-down | 3,326 (3,865), hedged-wide-down |
| return, first screen p50 | 760 (763) | 838 (839), quiche-wide | 865 (886), hedged-wide-down |
| return, first screen p99 | 1,277 (1,917) | 3,557 (3,969), quiche-wide-down | 4,555 (5,001), hedged-wide-down |
| restart, first answer p50 | 442 (448) | 186 (189), quinn | 166 (167), hedged-wide-down |
| restart, first answer p99 | 944 (1,209) | 2,263 (3,488), quiche-wide-down | 3,342 (4,788), hedged-wide-down |
| restart, first screen p50 | 916 (918) | 850 (851), quiche-wide | 864 (899), hedged-wide-down |
| restart, first screen p99 | 1,610 (1,669) | 3,676 (3,854), quiche-wide-down | 5,001, hedged-wide-down |
| failed | 0 | 0 (0.01%), quiche-wide | 0 (0.02%), hedged-wide-down |
| MB | 263.6 (264.2) | 287.8 (289.3), quiche-wide | 281.2 (284.0), hedged-wide-down |

- Unmarked, Larkwire's small requests take 0.36 to 0.59 of the best peer's p99 where nothing fails. The hedging peer marks its own, and beats ours on `airport`, and on `city` for small ones on a live connection.
- Every peer starts sooner at the median: a return or restart by its early data, and quiche's launch by a round trip. Our p99s of first answers are 0.3 to 0.4 of theirs.
- In tunnels and on `train-a`, Larkwire failed 1.6 and 3.8% of requests, and the peers almost none. The client that waits out a silence (b76481b, in a debug build) was then run on those two:

| Case | Small p99 | Tile p99 | Cancelled | Failed | MB |
| --- | --- | --- | --- | --- | --- |
| city-tunnels-trips | 14,590 (16,261) | 10,985 (10,994) | 8.88% (9.42%) | 0 | 275.7 (284.0) |
| train-a-trips | 29,704 (29,835) | 17,170 (19,399) | 24.55% (26.35%) | 0.02% (0.07%) | 223.7 (224.1) |

With 300 phones, Larkwire alone (`--cases starts --phones 300 --trip-seconds 40 --seed 51`) gave steadier figures on real sockets:

| p50 / p99 in ms | First answer | 40 tiles of 8 kB |
| --- | --- | --- |
| Launch | 446 / 923 (1,503) | 926 / 1,493 (1,925) |
| Return | 300 / 800 (1,073) | 765 / 1,380 (1,469) |
| Restart | 446 / 867 (887) | 917 / 1,488 (1,563) |

### One edge

    bench/scale/run.sh cache --phones 200 --seconds 15 --links city --proxies edge nginx-cache     # and edge nginx; seeds 41 to 43
    bench/scale/run.sh trips --workers 1 --phones 700 --seconds 15
    bench/scale/run.sh cpu --requests small --clients larkwire --links city --proxies edge haproxy

Four cores hold two proxies at a time. The edge has no cache yet.

| On `city` | The edge, each run | The peer | Ratio |
| --- | --- | --- | --- |
| µs an answer on whole trips, beside a caching nginx | 499, 488, 637 | 414, 380, 504 | 1.21, 1.28, 1.26 |
| The same beside nginx with no cache | 505, 609, 517 | 342, 466, 373 | 1.48, 1.31, 1.39 |
| µs for small requests alone, beside HAProxy | 396, 505, 505 | 360, 445, 453 | 1.10, 1.14, 1.11 |
| Phones on whole trips for each core used, on one worker | 2,055, 1,771, 1,675 | | |

- We guessed that a cache would make nginx cheaper. With 256 MiB, and 45 to 48% of tiles as hits from a cold start, it costs about a tenth more: each miss writes a file.
- nginx sends 63 kB for each answer against our 48, and its tiles take 3.9 s against 1.1 at the median. The ratio does not count that.
- One run on `clean` gave 441 µs against the caching nginx's 443.
- One run of `overload --links city --times 2 4` found a peak of 7,600 answers a second. It got 10,900 at twice that, and 5,100 at four times, with a small p99 of 4.2 s.
  So on a lossy link the rising load understates the peak. Pass a steady run's figure as `--peak`.
- Not measured: four workers, and the memory of an idle phone. Both need more than four quiet cores.

### The fleet's own cost

100,000 phones that have yet to launch take 282 MiB. A phone with a connection takes 90 to 140 kB, most of it in the real client, and more when the fleet
is short of CPU. A request with tiny tiles took 200 µs, and one with real tiles 460. So 100,000 phones on whole trips need about 12 GB, and 30 to 70 cores: CPU is the limit, and
`--rate-percent` and `--tile-percent` are its levers. That is extrapolated from 2,000 phones.

## After urgency, launches and early data

This is cbce79b7, on real sockets and a busy machine, with seeds 31 to 33. It still [held too many writes](navigator.md#a-write-after-a-rest).

| Small p99 in ms, median (worst) | Whole trips | Best peer, from the first run | Rush hour | Best peer, in the same run | Rush hour's floor |
| --- | --- | --- | --- | --- | --- |
| `city` | 393 (448) | 3,355 | | | |
| The same with `priority` | 419 (442) | 2,134 | | | |
| `airport` | 443 (467) | 4,600 | 337 (1,072) | 1,041 (1,058) | 185 |
| `indoors-weak` | 3,760 (3,899) | 8,806 | 3,582 (3,637) | 4,170 (4,329) | 1,698 |
| `train-b` | 6,996 (8,856) | 20,152 | 6,836 (10,011) | 13,631 (14,082) | 4,080 |
| `train-a` | 26,903 (28,230) | 37,913 | 28,459 (29,327) | 43,385 (57,639) | 21,135 |

Over the four recordings, with waits capped at 15 s, that is 0.37 of the best peer on whole trips and 0.61 in rush hour. The aim is 0.5, and rush hour's floor is 0.38. In 47 of its 72 runs the link's packets left late, by up to 41 ms.
