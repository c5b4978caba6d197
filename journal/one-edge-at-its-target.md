# One edge at its target

**The question.** 30,000 phones on one edge had only been extrapolated, from 4,000. Does an answer still cost the same with 14 workers as with one, and does memory stay flat for an hour? The run needs all 32 cores of a machine that does nothing else.

## The runs

`bench/scale/target.py` ran on one AMD EPYC of 32 virtual CPUs. The edge had one CPU for each worker, and the phones, drivers and backends had the rest. One phone in 15 ran the real client. Each row is one run of a default build, measured for 20 or 30 s once every phone had launched.

| Build | Workers | Phones | Answers a second | Cores | µs an answer | In the kernel, % | MiB | Small p50 / p99, ms | Tiles' p99 | Failed | Packets that found a socket full |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3b34a626 | 1 | 2,140 | 3,351 | 0.72 | 216 | 31 | 1,690 | 149 / 431 | 2,896 | 0 | 0 |
| | 2 | 4,280 | 6,715 | 1.37 | 204 | 30 | 1,931 | 146 / 421 | 2,902 | 0 | 0 |
| | 4 | 8,560 | 13,443 | 2.84 | 211 | 30 | 2,150 | 148 / 423 | 2,906 | 0 | 0 |
| | 8 | 17,140 | 26,829 | 5.88 | 219 | 30 | 2,525 | 149 / 436 | 2,920 | 0 | 0 |
| | 14 | 30,000 | 47,943 | 10.72 | 224 | 30 | 3,113 | 154 / 466 | 3,041 | 0 | 13,316 |
| | 16 | 30,000 | 39,816 | 15.36 | 386 | 37 | 4,319 | 205 / 740 | 9,134 | 7,599 | 4,345,260 |
| | 14 | 2,000 | 3,073 | 1.31 | 427 | 37 | 1,684 | 144 / 399 | 2,902 | 0 | 0 |
| 0.5.0 | 14 | 30,000 | 47,130 | 12.33 | 262 | 28 | 3,292 | 157 / 640 | 21,905 | 0 | 27,828 |
| b68cc702, seed 11 | 14 | 30,000 | 45,893 | 10.37 | 226 | 28 | 3,071 | 154 / 439 | 2,955 | 0 | 9,572 |
| 0.5.0 | 14 | 30,000 | 45,131 | 13.26 | 294 | 33 | 3,401 | 166 / 583 | 13,705 | 0 | 72,560 |
| b68cc702, seed 12 | 14 | 30,000 | 48,687 | 11.59 | 238 | 28 | 3,160 | 169 / 658 | 3,641 | 0 | 175,361 |
| 0.5.0 | 14 | 30,000 | 40,427 | 13.54 | 335 | 32 | 3,735 | 179 / 657 | 19,694 | 136 | 599,026 |
| b68cc702, seed 13 | 14 | 30,000 | 47,237 | 11.04 | 234 | 27 | 3,117 | 165 / 495 | 3,150 | 0 | 73,456 |
| 0.5.0 | 14 | 30,000 | 38,126 | 13.43 | 352 | 33 | 3,815 | 176 / 726 | 19,972 | 294 | 617,302 |
| b68cc702, seed 11 | 14 | 2,000 | 2,981 | 1.26 | 421 | 34 | 1,642 | 149 / 421 | 2,920 | 0 | 0 |

**The edge scales.** An answer costs 4% more at 14 workers than at one. At 16 the workers' CPU times were within 5% of each other.

**The row with 16 workers measures the rig.** The crowd then had 16 CPUs and needed nearly all of them. Every socket that dropped packets was the crowd's. The edge sent those packets again, which kept the crowd behind. A profiler also ran for 5 s of it. The later runs at 14 workers came close to the same state, so their worst waits are partly the rig's.

**A nearly idle edge is twice as dear for each answer,** since each packet wakes a cold worker.

**The slower waking of b68cc702 shows no gain here,** though it saves 11 to 20% at lighter loads. The two builds ran an hour apart and with different builds of the crowd, so a few percent either way cannot be seen.

## Where the time goes

The limit is 85 µs an answer ([how that is counted](where-the-time-goes.md)), or 4.1 cores. The edge took 10.7, or 2.6 times that.

| Of the edge's 14 CPUs, 3b34a626 | % |
| --- | --- |
| Computing | 54 |
| In the kernel, nearly all in sending and receiving | 23 |
| Waiting for packets and timers | 23 |
| Waiting for the host | about 1 |

No function of the edge had over 7.4% of its time, which was the copying of bytes. AES had 4.5%, acknowledgements 4.5%, parity 2.4%, and the prefetch of a connection's state 2.5%. The slowest 1% of small requests took 466 ms against a quiet edge's 399, so most of that tail is the link's losses.

**What stands in the way of 9 cores** is 18% of a default build's time, with no large part to take it from. The packaged build was 10% cheaper on one worker, and was not run here. Loopback also makes the edge pay for delivering each packet, where a real one pays for its network card.

## An hour

05f7a0c4 carried 30,000 phones for an hour, in which 22,000 were connected at a time. It gave 50,251 answers a second on 10.89 cores. Small requests took 149 / 346 ms, and offers' p99 was 117 ms with none lost.

| Minute | 2 | 10 | 20 | 30 | 40 | 50 | 58 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MiB | 3,033 | 3,047 | 3,119 | 3,099 | 3,110 | 3,130 | 3,132 | 3,299 |

- **Memory is not quite flat.** It rose by 2.4 MiB a minute in the first half and 1.2 in the second, while the cache stayed at 1,605 MiB in the two readings taken of it. The cause was not looked for.
- **Light phones met 2,929 refusals with 503,** of 181 million requests. The real phones repeat those, and none of theirs failed. The script kept neither their reason nor their time. The last reading's jump suggests one stall near the end, but that is a guess.

## A zone at peak

`bench/scale/zone.py` is a drill of two cities with three one-worker edges each, no cache, settling, and drivers who wait for offers. It ran twice on the same machine. All phones were real ones, since light ones do not fail over. The zone's processes froze for 20 s and were then killed, which loses no unsynced write. Payments ran at about 100 a second, which is two thirds of six edges' share of the target. So this is not the whole target: [10,000 payments a second](ten-thousand-payments.md) met a power cut only without tiles, and was not run again.

| | 05f7a0c4 | b68cc702 |
| --- | --- | --- |
| Phones; each edge's share of its core, % | 8,000; 71 | 7,500; 66 |
| Small reads at the lost edge, p99 ms | 953 | 972 |
| Drawn keys; own keys, p99 ms | 954; 7,722 | 967; 3,436 |
| Unknown writes with no key | 234 | 225 |
| Doubts | 0 | 0 |
| Offers lost | not measured | 0 of 5,113 |

- **Own keys waited 7.7 s in the first run.** The lease ended 1.7 s after the loss, but the election came 4.4 s later. That led to [the change in how Patroni reaches etcd](failover-in-three-seconds.md).
- **The first run's drivers outlasted the drill,** so the script counted 950 offers as lost that were made after every edge had stopped. It now keeps the fleet up for longer.
- **Reads at the lost edge miss their 0.6 s,** as they did with idle edges, where they took 0.66 to 1.07 s. Nobody traced the rest.

| Seconds from the loss, b68cc702 | -10 | 0 | 10 | 20 | 30 | 50 | 90 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Answered small requests' p99, ms | 486 | 769 | 641 | 552 | 542 | 507 | 479 | 460 |
| Requests in their own city, % | 98.7 | 95.0 | 94.5 | 95.2 | 97.0 | 99.1 | 99.9 | 100.0 |
| Requests a second at the lost edge | 2,070 | 24 | 0 | 453 | 936 | 1,333 | 1,750 | 1,768 |
