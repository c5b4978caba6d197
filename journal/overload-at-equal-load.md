# Overload beside 0.5.0, at equal load

**Question for a borrowed machine of 32 cores.** With the same phones, where is this release worse than 0.5.0, and which packets fill the socket at ten times the peak?
The development machine cannot say: its load is over 100, and a third of a core passed floods that a whole one fails.

## The measure was unfair, and the regression was real

`at_peak.py` had loaded each build by its own peak, so the faster build met more phones. It now gives all builds the first one's load.

- **Losing an edge is no regression.** With 1,700 phones 482 to 561 requests fail, against 0.5.0's 547 to 651. With 2,100 it is 723 to 24,028, against 15,466 to 79,720. The old rows had straddled the point at which tiles begin to miss their limit. At 1,700 phones the small p99 is a little worse: 1.2 to 1.8 s against 1.1 to 1.3.
- **The flood was one.** At 60,000 requests a second, 5,162 of 5,743 payments failed, against 0.5.0's 3,232 of 5,798.

Our first machine lost 30% of its time to its host, and fresh memory took 10 s a GiB there. Its phones started nearly every request late, so we gave it back. On the second, all programs took their memory from a pool of large pages.

## Where the time went

One worker, 7,143 phones and 60,000 requests a second, 14 s into the flood and before the fix. [This patch](studies/packets-by-reason.patch) counts it, and has the switches that are tried below.

| The worker's second | ms | | The phones' packets | A second |
| --- | --- | --- | --- | --- |
| Reading and decrypting 16,300 datagrams | 166 | | Copies | 15,200 |
| Visiting their connections | 305 | | Data, new or sent again | 13,800 |
| Backends' answers, and starts from the line | 151 | | Pings | 9,500 |
| Running new requests | 62 | | Acknowledgements | 8,000 |
| Sending | 176 | | Resets and credit | 2,500 |
| Handshakes | 2 | | Probes | 1,300 |
| The rest: payments' tasks, the ledger's thread and the runtime | 138 | | Handshakes | 100 |

**The limit.** A datagram costs 29 µs with its visit, so merely reading all 50,300 would take 1.5 cores. The worker never waited, and its socket dropped two in three. Over half came from phones that were not sparing it, which those with a payment open do not. We had suspected dials and probes, which are 3%.

**Payments** need 0.2 s in calm. After the fix their median is 1.0 to 1.4 s, and their p99 6 to 10 s. Their two steps at the ledger take 19 ms together, so by our reading the slow ones are those whose packets the socket drops several times.

## The cause was not the socket

The counts showed 209 payments starting each second, of 235. So they got in, and were not answered. The edge's metrics showed claims of 3 to 6 s, stores of 2 to 4 s, and over 1,000 payments that held a backend's places.

The ledger's thread wakes a payment's task. Tokio keeps such tasks in a second queue, which it looks at when its own is empty or once in 31 turns. Each payment that ended woke the worker, which then took a round of 16 ms. So 45 to 100 payments ended in a second. Payments that stayed open also kept their phones' copies and pings on, which filled the socket further. The model has no runtime, and a third of a core has a third of the payments, so both passed.

**The fix** is `global_queue_interval(1)`: those tasks go first. The price is that a service whose tasks other threads wake without end could keep the worker from its turn. We know of none in the edge.

## Each change's gain

At 60,000 requests a second, one run each unless a range is given. About 5,700 payments and 260,000 rides are asked for. Answers are a share of 6,000 a second. The machine's speed varied by a third between runs.

| | Failed payments | Failed rides, thousands | Answers | Kept |
| --- | --- | --- | --- | --- |
| 0.5.0, three runs | 2,854-3,023 | 129-137 | 67-69% | |
| Before | 4,920 | 190 | 30% | |
| No halving of small starts | 3,330 | 107 | 83% | no |
| No exemption for a payment's connection | 3,597 | 134 | 58% | no |
| Both, and no copy under a ration | 1,414 | 78 | 104% | no |
| **The ledger's tasks first**, three runs of the release | 0-15 | 175-184 | 35-41% | yes |
| The same in three earlier runs, while the machine was slower | 13-170 | 189 | 32-34% | |
| With it: no halving | 49 | 119 | 72% | no |
| No halving and no copy | 20 | 123 | 68% | no |
| No halving and no exemption | 50 | 85 | 95% | no |
| At least 64 small starts a round | 406 | 175 | 41% | no |
| A socket buffer of 2 MiB, not 8 | 248 | 185 | 35% | no |
| Rarer probes and dials, and slow pings beside a payment | 29 | 187 | 33% | no |
| That with no halving | 267 | 143 | 57% | no |

The phones were short of CPU in the rows of no halving and of no exemption, before the fix. The last four are of a build with less optimisation, which had no run without a switch.

**The halving stays, and it costs rides.** Without it this release would answer as much as 0.5.0 at ten times the peak. But payments' median doubles to 2.6 s, and two of the model's tests fail, with a p99 of 3.3 s where they allow 1.5. Payments come first.

**Phones of 0.5.0** took `larkwire-shedding: ?1` for a mere warning, and sent each pan 2.5 s after its scout. With a number they keep their tiles. At 30,000 requests a second:

| The edge, with 0.5.0's phones | Runs | Rides' median, s | Failed payments |
| --- | --- | --- | --- |
| 0.5.0 | 7 | 7 to over 15 | 0-202 |
| New, with `?1` | 4 | 0.9-5.1 | 0-172 |
| **With `100`** | 7 | 0.8-5.6 | 0-170 |
| With `45` | 1 | 0.7 | 0 |

So their wait was no regression either, at equal load. In the four runs side by side, `100` had the lower median in three, and failed 2, 0, 37 and 41 payments against 60, 0, 78 and 172. But in the last three of those the edge with `?1` also lacked the fix above, so the number's own gain rests on one run. `45` is best in a flood, but after a lost edge it gave a small p99 of 13.5 s, against 1.6. A share that follows the delay might have both, and was not run. At three times the peak and on whole trips, their median is under 0.2 s.

## F2442 on the real programs

The patch's `K_STUBBORN` makes phones that heed no warning and retry with no budget. 370 of them used a worker, and three times as many joined from second 5 to 17, each request with a limit of 15 s. So the flood's last retry came at 32.

In two runs of the release, tiles failed until about second 40, and their p99 was back at 1 s by 56. The worker then ran at 54 to 72%. With 0.5.0's edge, four fifths of the tiles still failed at second 92. So the state no longer lasts, but it takes 24 s to end, and not 5. With limits of 30 s, two shorter runs were not calm when they ended at second 50.

## How full a fleet may run

One of three edges was killed, three runs each. p99s are from 2 s later. The worker's peak measured 5,000 answers a second in one run of the release, so the floods above are 10 to 12 times it.

| Phones | CPU before | The others' after | Small, s | Tiles, s | With a stall of 1.5 s too: CPU before | Small | Tiles |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,100 | 47-53% | 69-72% | 0.25-0.28 | 0.8-0.9 | 51-58% | 0.44-0.57 | 1.4-2.1 |
| 1,400 | 61-62% | 81-87% | 0.26-0.28 | 0.8-0.9 | 57-69% | 0.56-0.69 | 2.2-3.1 |
| 1,700 | 75-78% | 96-97% | 0.31-0.33 | 1.4-3.1 | 80-97% | 1.2-1.8 | 21-23 |

So 60% is where a loss with a stall is at the edge of its aims, and 75% where a loss alone is. The floods and the plain loss at 1,700 phones are of the release. The other rows are of 538281f2 with the one constant of the fix changed in its binary.

## What stands in the way

Phones send seven packets a second each under a ration, and a worker can read two or three of each. With the fix, no switch above brought the socket's drops under 600,000 in a run. So F2441 stays open for the waits, and needs phones that send less while the edge drops their packets. Between the halving and its absence lies a share that nobody has tried.
