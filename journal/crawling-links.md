# What the slowest small requests wait behind

This follows [radio-links.md](radio-links.md). Figures are from virtual time unless marked. "Before" is commit 489b7b9.

## The census

We logged each packet's time in the link's queue, and split the waits between the 98th and the 99.7th percentile (150 phones, 8% loss).
Mean ms; what is missing from a row was spent in the sender's own queue.

| Link | The link alone | Loss | Up, behind copies | Up, behind ACKs | Up, behind requests | Down, behind tiles | Down, behind the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady LTE | 143 | 38 | 0 | 0 | 0 | 94 | 0 |
| Verizon LTE | 949 | 37 | 0 | 0 | 0 | 219 | 0 |
| AT&T driving | 2,546 | 78 | 30 | 0 | 0 | 511 | 30 |
| Subway | 1,667 | 86 | 420 | 0 | 182 | 694 | 480 |
| Highway | 798 | 68 | 1,582 | 446 | 625 | 0 | 0 |
| EV-DO | 4,273 | 485 | 1,774 | 0 | 599 | 3,619 | 1,205 |

So there are two problems. The uplink's was waste, and most of it is gone. The downlink's is a trade against tiles, and it stays.

## The uplink

The highway's uplink slows to a few kB/s by degrees. No single packet was much later than the last, so no stall was seen, and a pan put
26 kB into that queue, most of it copies. Now a link is *erratic* once a packet that was no part of a load has waited a round trip on the way out.

| Change, by itself | Highway, interactive p98 to p99.5 | Tile p99 there |
| --- | --- | --- |
| An erratic link gets the two copies of one that stalls | -21% | -38% |
| ... and none when an acknowledgement is overdue | a further -10%, and -15% with no loss | within the noise |
| ... and its phone, while its own packets are a round trip overdue, sends an ACK only every 25 ms | a further -2% | -8% |
| The failure detector probes on an erratic link before it dials | -5 to -10% with three edges | within the noise |

With the real client, three edges used to give the highway a p99 of 3.4 s against 3.2 s with one (4.5 against 3.5 on other seeds). Now it is 2.1 against 2.0.

## A run of losses passed for a stall

On `city`, p99.9 had gone from 341 to 443 ms. When the last copies of a volley were lost, they stayed the oldest packets in flight, and so overdue.
The next request then got a stall's single copy, just when a run of losses was under way. Now a link that has never stalled must leave more than ten
packets unanswered first. That took p99.9 from 488 to 334 ms, and on real sockets from 443 to 329.

## Failures on EV-DO

The workload asks for more than that link has. Part of the gap to the best peer was no gap: the peers have no deadline, and count an answer after 46 s.
On seed 11, 26% of the best one's tiles took over our 30 s, against 21% of ours. But serving waves in turn did make every tile late. Once a wave has
waited 3 s, the newest now stays open for up to 30 s, so the shortest go first. By itself that takes 2 points off the failures, and a third off the median tile.
At 2 s the subway's tile p99 rose by 2%, and at 8 s the gain was a third less.

The vanguard also went from 8 streams to 4, for 2 to 3% of the median tile everywhere. The test of isolation still finds no loss that delays a stranger.

## The downlink: a price list

To see whether any constant was left to gain from, we ran 320 pairs of opposite random settings of 38 constants, on 150 phones each, and fitted
each one's effect. Nearly all lie on one line: 1% for small requests costs 1 to 3% of tile p99, or up to 7% of the median tile. In % on the subway:

| Change | Interactive | Tile p50 | Tile p99 |
| --- | --- | --- | --- |
| A stall's weight in the rate, 0.4 to 0.9 | -2.1 | +4.5 | +15.2 |
| The least gain, 0.3 to 0.7 | +0.2 | -0.6 | -5.1 |
| The most gain, 1.5 to 2.2 | +0.9 | -2.6 | -3.8 |
| Twice the extra queue, late in a burst | +0.6 | -0.8 | -4.3 |
| A start that is more cautious, 0.3 to 0.5 | -0.9 | +3.8 | +0.3 |
| ... or cautious by the recent waits | -1.2 | +7.9 | +0.5 |

Tile p99 on Verizon and the subway stays over the best peer's for that reason: the downlink idles for about 15% of the time in which tiles wait, and only a longer queue fills it.
Commit aa124ce bought 3% with the first two rows (0.45 and 0.65). It cost small requests 11% on EV-DO, so we took it back. The third row failed the test of long turns.

## A slow policer

One trial had sent 2.7 times a policer's rate. Batched ACKs were not the cause, and it was far worse: behind 200 kbit/s on a path of 20 ms or less, up to 120 times.
Such a policer drops runs of 40 packets, and a run that long was taken for a fade, and counted as delivered.

| Change, each on top of the last | Most sent, in 108 runs of 20 s, over the rate |
| --- | --- |
| None | 123 |
| With over half lost, in three runs or more, there are no fades. A ceiling climbs more slowly where a round trip holds few packets | 2.9 |
| ... and the loss is never put down to the radio, and backing off may take nine tenths | 1.9 |
| As kept, below | 2.6 |

Slowing the climb by packets alone made one phone in 50 take over 30 s after a NAT's rebinding, and by time alone it cost a 20 ms path with 20% loss a tenth or more of its
rate on one seed in eight. So a step must be short in both. A probe timeout at a ceiling now sends a bare PING, and with over 30% lost a ceiling is not measured from fewer than three packets.
The first flights alone are over half of what such a link carries in 20 s. The worst of those runs gets only 44% of the rate, where it was 3%.

## Cubic in a short buffer

Against Cubic in 60 ms of buffer we never lost a packet, so we took it for one of our own flows and yielded. A flow that yields now aims at 20 ms more of queue, and meets the overflow.
Our share is 30 to 74% over 120 runs. It was 19 to 74%, with about 1 run in 50 under a quarter. Ten phones share as before.

## The handshake

We had blamed the 222 of 240,000 `rural` handshakes that missed 10 s on the lone ACK to a repeated hello. Answering each with the flight changed nothing (48 of 60,000 either way)
and added a fifth to the bytes. The client simply ran out of tries. Its back-off now stops at 1.3 s, and 61 of 240,000 miss. At 0.7 s it was 3 of 60,000, but a dead edge may get only 20 datagrams.

## The result

After over before, with 400 phones on seeds that chose nothing. The generated links chose nothing either. Pairs are 8% loss / none.

| Link | Interactive p99 | Tile p50 | Tile p99 | Bytes up |
| --- | --- | --- | --- | --- |
| Steady LTE | 0.99 / 1.00 | 0.97 / 0.96 | 0.99 / 0.99 | 1.01 / 1.00 |
| Verizon LTE | 1.02 / 1.01 | 0.97 / 0.95 | 0.94 / 0.95 | 0.95 / 0.97 |
| AT&T driving | 0.99 / 0.98 | 0.97 / 0.95 | 1.02 / 1.02 | 0.90 / 0.94 |
| Subway | 0.97 / 1.01 | 0.97 / 0.97 | 1.03 / 1.01 | 0.84 / 0.94 |
| Highway | 0.64 / 0.75 | 0.98 / 0.97 | 0.50 / 0.68 | 0.90 / 0.95 |
| EV-DO | 0.93 / 0.96 | 0.62 / 0.59 | failures from 17.1 to 13.4% / 13.3 to 10.7% | 0.82 / 0.95 |
| Six generated | 0.94 to 1.00 | 0.65 to 0.99 | 0.85 to 0.99 | 0.85 to 1.00 |
| `city`, `fading`, `clean` | 0.98, 1.00, 1.00 | 0.97 to 0.98 | 1.00, 1.03, 1.00 | 1.00 |

So small requests gain much only where an uplink crawls, which the generated links hardly do. On real sockets (40 phones, seeds 11 to 13, the median) interactive p99 over the best
peer's went from 0.54 / 0.59 to 0.52 / 0.62, and without `priority` from 0.41 / 0.40 to 0.38 / 0.37. So few phones cannot show the gain: the highway's p99 with no loss is
1.5 or 2.4 s on one seed, with or without these changes. On EV-DO up to 1.6% of small requests meet the silence limit, in some runs and not in others, and that decides p99.

## Tried, with too little gain

| Idea | Result |
| --- | --- |
| Holding tile requests on an erratic uplink, beyond 300 to 800 bytes in flight | 1% for small requests on the highway, and up to 4% worse for the median tile |
| Copies 60 ms apart there, so that they share packets | 0.5% |
| No copies of tile requests | 14% fewer bytes up, but the median tile on `fading` 5% slower |
| Copies within 12 to 25 ms where the link is known not to fade, or within 90 | 1 to 3% worse on steady LTE |
| A window of 8 packets for 0.2 s after a stall, since more requests follow | 1% for small requests, and as much from tile p99 |
| More overdraft for urgent data | Nothing. It waits in the link instead |
| The failure detector's pings 0.5 s apart on a link that stalls | 1% |
| Three times the silence limit on an erratic link | Within the noise of 500 phones |
| A `max_ack_delay` of 15 ms, for a third-party client's timeouts | 449 ms against 453 in the test of lost requests, but one more packet whenever a backend takes 15 to 25 ms |
