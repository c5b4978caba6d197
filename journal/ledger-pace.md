# Two round trips to a distant shard, and the peak

## The problem

An edge sent one batch at a time, or two through a gatherer. So each of a payment's two commits first waited for the batch before it, and a shard 100 ms away added 360 ms.
A host's first payment on a shard took another round trip, for its note.

## When a batch leaves

A store commits one sender's batches in turn, and each takes it a few milliseconds.

| Option | Verdict |
| --- | --- |
| More connections | Each needs a run and a heartbeat, and 400 edges already hold 400 |
| A fixed number in flight | Too few for a far shard, or a long queue at a near one |
| Infer the commit's time from the answers | The least wait includes a commit, so the estimate is zero until a queue has formed, which shows a round trip late |
| **The store says how long it spent, and batches leave that far apart** | Chosen. The rest of the wait is the distance, which bounds the batches in flight and tells the nearest region |

Only the last was built. A host's note now travels with its first claim.

**A batch in flight could hide a rollback.** Its witness is the last batch that was confirmed when it left. If the one between is confirmed and then rolled back, nothing noticed. That was already so through a gatherer.
A batch that follows another now applies only directly after it. Without that rule the simulation found nothing in 3,000 seeds, since its rollbacks waited for a lull. With rollbacks under load it paid twice at seed 154.

## Measured

Eight payers and a shard of three nodes shared four cores, in debug builds, and other work shared the disk. These are p50 / p99 in ms, from single runs of 6 s.

| Payments a second | 80 | 1,000 | 5,000 |
| --- | --- | --- | --- |
| Near, before | 6 / 40 | 7 / 19 | 18 / 34 |
| Near, paced | 7 / 25 | 9 / 24 | 20 / 46 |
| 100 ms away, before | 357 / 584 | 367 / 586 | 384 / 604 |
| Paced, through the same relay in Python | 207 / 223 | 211 / 249 | 249 / 393 |
| Paced, through `larkwire wire` | 207 / 211 | 209 / 221 | 227 / 250 |
| A quarter slower, and slower still while batches queue | 205 / 210 | 212 / 222 | 218 / 235 |
| Slower only while batches queue (kept), three runs with the machine's load over 100 | 208-214 / 220-251 | 217-231 / 242-286 | 240-243 / 281-348 |
| The same through a gatherer | 210-211 / 232-312 | 217-218 / 297-311 | 229-231 / 335-366 |
| The kept pace with the shard in memory, three runs | 206-207 / 211-213 | 208-213 / 218-229 | 235-244 / 264-287 |
| The same through a gatherer, which had two runs at 5,000 | 206-208 / 243-251 | 207-213 / 287-290 | 220-222 / 293-334 |
| The same at the store's own pace, directly | 206 / 210 | 210 / 231 | 231 / 259 |

**The aim of two round trips and 15 ms is met only at the low rate, on a calm machine.** At the others these four cores miss 15 ms with no distance at all. In virtual time, with commits of 3 ms, no payment takes over 212 ms at up to 5,000 a second.

The machine's load moved the figures more than any pace did: in one noisy spell, half as slow again gave 249 / 319 against 249 / 320. So the rule that was kept rests on reasoning: at exactly the store's pace, the queue behind one slow commit never drains.
The same holds for the gatherer's merging of one edge's waiting batches. The commit "Try other paces for a distant shard" has the variants.
The gatherer's runs include the move to it, for which batches stop for one round trip. That is over 1% of so short a run, and the likely cause of their p99.

## The peak

Payments a second in a burst, on those four cores, with the primary's CPU for a payment and its replay:

| | Two runs | µs |
| --- | --- | --- |
| 0.2.0 | 37,692, 39,380 | 92, 88 |
| Format 2, which had not been timed | 47,399, 47,067 | 69, 66 |
| Paced batches | 45,763, 46,198 | 71, 76 |
| Neighbouring claims share two statements, and settlements one | 53,292, 45,353 | 55, 65 |

So format 2 had already won the peak back, by dropping the triggers and extra rows of 0.3.0. The guess that `remote_apply` had cost it was wrong. Pacing gains nothing here, and shared statements save up to a fifth of the CPU.
For those, a transaction now locks its new claims before its other keys.

On an idle machine of 32 cores, `bench/ledger/failover.py` in turn, with release builds and no LTO:

| | 0.2.0 | With shared statements |
| --- | --- | --- |
| Payments a second | 30,857, 41,530, 47,370 | 63,946, 73,547, 67,472 |
| Added at 1,000 a second, p50 / p99 in ms | 5.2 / 9.0, 5.2 / 9.2, 4.5 / 8.1 | 6.2 / 10.9, 6.3 / 11.2, 6.1 / 11.0 |
| Gap when the primary is killed, in s | 4.5, 5.1, 5.2 | 4.5, 4.2, 5.5 |
