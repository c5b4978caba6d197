# Standard blocks in a flood of long values

It adds to [qpack-policy.md](qpack-policy.md), whose rules now serve only bursts. **F1085 is narrowed, and still open.**

The traffic is that of the bug's test: 667 ride requests a second at 300 ms and 5% loss, with 4 Mbit/s up and a fixed table of 4,096 bytes. The raw median is 2,627 bytes, so the promise is 262.
Each request has three values that are replaced in turn. Figures are from the lab's simulation unless they say "the harness", which is `crates/qpack/tests/it/link.rs` and has no limit on bytes.

| Entries | Bytes of table | Bytes as a literal | Lasts | New bytes a second |
| --- | --- | --- | --- | --- |
| A token | 776 | 600 | the whole run | |
| 17 others | 1,209 | about 480 | the whole run | |
| A plan | 568 | 420 | 5.1 s | 111 |
| A ticket | 370 | 260 | 2.3 s | 161 |
| A cursor | 240 | 160 | 0.9 s | 267 |

## Where the bytes went

The median was 1,051 bytes (40%), and the p99 wait 9.7 s, since the literals were more than the uplink had. A dump of the table every 100 lists showed a true pinned table.
Any value that saved 192 bytes passed for a token and went in at once. By 2.6 s the token had 175 bytes of room for its copy, and nothing could be evicted.
The way out, to stop using the entries in the way, freed only the token. The small entries behind it then moved one at a time through 36 bytes, for the rest of the run.

## The floor

- With an endless table a request takes about 60 bytes.
- Eviction is first in, first out, so each turn of the table copies the S = 2,000 bytes that stay. A copy holds its room until it is acknowledged, and then until the last block that used the original is.
  Some block is nearly always lost, so the dumps show 1.2 s for that, and at times 2 s.
- With N new bytes in a turn, 4,096 - S - N bytes circulate, and N / (S + N) of them are new. That peaks at 371 bytes for each move, or 309 a second.

The three values bring 539 a second, so **no standard encoder can keep all three**. The plan and the ticket bring 272, and a request that finds both takes 229 bytes.
So the floor is about 245 bytes on the mean, and it does not rule out a median under 262. That is why this is a bug and no limit.
But the bound takes room for a fluid. The token needs 776 bytes at once, of the 1,173 that are left beside the live entries, and the median needs both values in over half of the requests.

## What was built

`encoder/policy/circulation.rs` takes over after 128 lists in a row with blocks in flight, if an acknowledgement takes 32 lists or more.

| Median / mean, bytes | Before (2 seeds) | Now (3 seeds) | p99 wait, s |
| --- | --- | --- | --- |
| The bug's test | 1,051 / 808 to 817 | 493 to 496 / 418 to 547 | 9.6 to 9.7, now 1.3 to 2.0 |
| The same for 36 s | 973 / 852 to 863 | 495 / 439 to 606 | 26, now 1.3 to 6.6 |
| Values of 100, 240 and 400 bytes | 471 to 743 / 484 to 560 | 148 to 340 / 287 to 341 | 3.2 to 6.5, now 1.1 to 2.0 |
| One of 500 bytes, for 2 s | 63 to 460 / 129 to 308 | 63 / 172 to 215 | 1.0 to 1.8, now 1.0 to 1.4 |
| A quarter of the rate, other values | 880 / 723 | 311 to 360 / 389 to 453 | 0.9, now 0.7 |
| The test's values at 120 ms | 229 to 495 / 440 to 548 | 494 / 402 to 457 | 0.6 to 1.5, now 0.3 to 0.4 |
| `--kind flood` | 173 / 203 to 207 | 173 / 203 to 208 | 0.95 both |

These rows guided the design, so they are not held out. With the default table, which grows to 16 KiB, the bug's traffic is under the tenth.

Each rule's own gain is from the harness. The first column is the geometric mean of the mean sizes on ten floods, nine of them drawn at random, with three seeds each.
The second counts the windows of 5 s over the tenth, of 240, on a flood of shorter values.

| | Mean bytes | Windows over |
| --- | --- | --- |
| The rules of bursts, as before | 245 | 6 |
| **All of the rules** | **207** | **3** |
| Without leaving room for copies | 220 | 3 |
| Without keeping brief values out | 216 | 3 |
| Without waiting for an entry that is about to be replaced | 207 | 26 |
| Without room held for its successor | 207 | 5 |
| With the present lag in place of a delay that rises slowly | 213 | 8 |

**Elsewhere.** The three QIF files and the six apps of `bench/workloads` are unchanged, to within 0.1%. `--kind surges` went from 127 / 183 to 113 / 167.
Rush hour keeps its median of 122, and its mean rose from 125 to 126 or 127. Compact blocks do not use this code.
Encoding and decoding a list in the harness took 9.6 to 13.9 µs before and 11.5 to 14.0 after on the shorter values, and 15 to 24 before and 13 to 18 after on the bug's. The machine was busy, so that shows only that nothing large changed.

## What failed

- **Spelling out the small entries while the token moves.** A whole turn then takes one move in place of three. In the harness that met the promise, with a median of 229 on both seeds, for a mean of 533.
  On the real link the 480 extra bytes filled the uplink, the acknowledgements came later, and the median stayed at 496 with a mean of 632 to 679 and a p99 wait of 4 to 12 s. It buys the median with waits, so it was dropped.
- **A claim for a waiting insert**, as in bursts. A search over the constants turned it off: moving is what frees the room.
- **Letting an insert hinder entries that save three times as much.** The search chose it in the harness, and on the real link it doubled one mean, from 292 to 582.
- **Judging lifetimes by the present lag.** Literals made a queue, the queue made every value look brief, and so they stayed literals.

The wrong guess was to trust the harness. Where a policy spends bytes to save bytes, it needs a link that can fill.
