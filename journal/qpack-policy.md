# What the standard encoder inserts, and how it keeps room (for floods, superseded by [qpack-floods.md](qpack-floods.md))

Figures are from `bench/qpack` (`sizes`), which joins an encoder and a decoder by lossy ordered streams in virtual
time, unless they say `larkwire sim`. The table is 4,096 bytes. The flood runs at 300 ms and 5% loss with no limit on
streams, so 230 to 700 blocks are unacknowledged at a time. Its raw median is 1,884 bytes, so the target is under 188.

## The problem

Eviction is first in, first out, and the oldest entries are the busiest. To move one takes a Duplicate, one
acknowledgement delay until the copy is safe, and another until the last block that used the original is acknowledged.
In the flood that is about 2 s, during which the entry takes its room twice. About 2,000 bytes never change, the token is
776 of them, and new values come at 290 bytes a second.

The first decision was to keep all of this out of the bookkeeping. A policy only proposes; `Draft` refuses unsafe
changes and the block writer compares every proposed reference with the field. That made it safe to try everything
below, and the tests run a policy that acts at random.

## The flood, step by step

| Policy | Median | Mean | Worst 5 s | What the table dumps showed |
| --- | --- | --- | --- | --- |
| Insert by forecast, duplicate entries near the old end | 439 | 661 | 56% | Forty recurring paths, not worth keeping, were still referred to and so pinned for good |
| Stop referring to expendable entries | 1,047 | 900 | 60% | Worse. Small inserts took every byte as it came free, so moves crawled at 200 bytes per 2 s |
| Ration room by what an insert saves | 436 | 408 | 55% | Moves began too late, with dead entries trapped behind live ones |
| Move as soon as there is room to win; a waiting insert has first claim | 189 | 257 | 16% | The table circulates. The names of the churning fields were missing |
| Fix the history and batch acknowledgements (both below; 65 s on two phones, 16 blocked streams) | 173 | 208 | 9.2% | |

173 is the floor for a policy that leaves out the cursor and the position. They save 41 and 14 bytes a request and live under a
second, half of which passes before the insert is acknowledged. Letting the cursor in when there seemed to be room
spoiled 3 of 16 windows that held a new token; keeping it out spoiled 1, and 0 with 256 bytes held back from early moves.
The margin is thin by nature: a window with a new token, a route plan and two surge tickets spends nearly half its
time waiting for acknowledgements whatever the policy does. In the harness, at least one window of a 130 s flood on two
phones still reaches 14.3%. In `larkwire sim`, which pools the two phones, the worst window is 174 bytes with 100 and with 16
blocked streams, on two seeds.

**The wrong guess that cost most.** For several rounds the results were bimodal, 177 or 280 to 440 after tiny changes
of a constant, and I took that for a collapse of circulation and added rules against it. The cause was the history of
recent values. It was direct-mapped, and a repeating value held its slot, so one new value in six could never be seen
twice. Each sighting then taught its name that values never repeat. A four-way set that always admits a newcomer ended it.

**Acknowledgements block each other.** With a decoder-stream packet for each block, about 200 are in flight, one is nearly
always lost, and news of an insert queues behind it. Batching acknowledgements every 75 ms, with increments sent at once,
took the compact mean from 141 to 92 bytes in the harness, which now batches. In `larkwire sim` it first seemed to matter little, but
that version allowed only 200 streams and so slowed the flood down. At the full rate, on two seeds:

| Acknowledgements | Standard, worst 5 s | Compact, median / mean |
| --- | --- | --- |
| In the next packet | 269 to 270 | 87 to 88 / 125 to 128 |
| Every fifth of a round trip | 173 to 174 | 72 / 84 to 85 |

## What to insert

"Insert at second sight" pays twice for a token and never learns that trace IDs are useless. The forecast keeps, for each
name, how often values that were seen once, twice or three times came again, *soon* (before an insert could be
acknowledged) or *late*. A block that may wait profits from both, and one that may not only from the late ones.

| Total bytes, instant acknowledgement | fb-req | fb-resp | fb-req, no blocking | fb-resp, no blocking |
| --- | --- | --- | --- | --- |
| Second sight | 51,989 | 57,140 | 62,648 | 68,963 |
| Forecast | 51,273 | 55,676 | 59,114 | 54,028 |
| A newcomer's worth discounted against a proven entry's, and higher rent | 48,619 | 48,453 | 56,294 | 52,306 |
| With nothing in flight, spell out what is in the way | 48,619 | 48,453 | 54,480 | 52,283 |
| Best of six other encoders | 49,719 | 51,884 | 54,547 | 59,005 |

The discount was the surprise: the search drove it to 0.02. Displacing a known entry for a promising one was nearly always
a loss. The constants came from hill-climbing on these files, a reference workload and a flood, so **these four cells are
not a held-out result**, and the third is won by 67 bytes while small changes move it by 1,500. Four workloads that the
standard policy was not tuned on give means of 220.7, 230.8, 593.3 and 149.9 bytes at 5% loss (measured before the last two
rows), beside 225.1, 241.3, 599.0 and 152.1 for ls-qpack with no loss. Keeping cookies under 20 bytes out of the table
is included in every figure.

netbsd is 859 and 1,096 bytes beside 859 and 1,113. That leaves out the 3 bytes of Set Dynamic Table Capacity, as the
offline format allows and most of the others do. A live connection sends them.

## When to risk blocking

Reference workload at 10% loss, compact blocks:

| An interactive block may wait for | Median / mean | Interactive blocks that waited | Flood median / mean |
| --- | --- | --- | --- |
| Any inserts, as long as it uses them all | 33 / 40.7 | 2.48% | 33 / 74.5 |
| A cold start or a new token only (chosen) | 34 / 41.4 | 0.31% | 72 / 91.5 |

A byte is not worth eight times the waits, and the second rule is simpler to state and to test. Tiles do wait for their
burst's inserts. In `larkwire sim` on `city`, with repair, three seeds, that is faster as well as smaller, since a burst
that carries a new token in every request fills the uplink:

| Blocked streams | Median / mean | Interactive p99, ms | Tile p99, ms |
| --- | --- | --- | --- |
| 100 | 33 / 41 | 194 to 198 | 841 to 845 |
| 0 | 50 / 88 | 210 to 211 | 875 to 910 |

With `--standard` there is no repair, and the two are level (one seed): 837 and 944 ms with 100, 826 and 919 ms with 0, for
121 and 137 bytes.

## A race that the RFC leaves open

A Stream Cancellation can overtake its STOP_SENDING. A response encoded in between is never acknowledged, and would pin
its entries for the life of the connection. The encoder remembers the 255 highest cancelled streams and gives them literals.

## Checks

100 million lists (25,000 seeds of delay, reordering, resets, scarce credit and changes of capacity, under the default,
compact, naive and random policies) arrived exactly, in 52 minutes of CPU time. Three minutes of each fuzz target found nothing.
Of 13 faults put in by hand, 12 failed a test at once. The survivor removed the guard on credentials: the length test's secret
never changed, so it was inserted whole and no pattern was ever learned from it. Its secrets now carry a counter.
