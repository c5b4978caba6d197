# Repair: copies, parity and the handshake

Figures are from virtual time: the reference workload, 100 phones for 40 s, three times over with different link seeds.

## The problem

With our controller alone, interactive p99 on `city` is 783 ms, against 181 on `clean`. The rest is waiting for timers.

## Two ways to copy

**Frames.** We queue a placeholder DATAGRAM in noq and write STREAM frames over it just before encryption. The packet has
its own number, so loss and round trips are measured truly, and any peer discards the duplicate.

**Identical datagrams** (commit 6789ca0, since removed), on the same schedule and with the same overdue copies:

| Link | Copies | Interactive p99 / p99.9, ms | Tile p99, ms | MB |
| --- | --- | --- | --- | --- |
| `city` | none | 783 / 1,412 | 951 | 259 |
| | frames | 192 / 316 | 847 | 289 |
| | identical | 195 / 351 | 853 | 291 |
| `fading` | none | 822 / 1,319 | 997 | 259 |
| | frames | 264 / 386 | 910 | 299 |
| | identical | 313 / 393 | 1,380 | 297 |
| `rural` | none | 2,066 / 4,950 | 4,924 | 252 |
| | frames | 624 / 1,019 | 4,731 | 285 |
| | identical | 779 / 1,470 | 4,825 | 286 |

Frames won on every link. Identical datagrams hide the loss that decides the number of copies, and a late one inflates a
round-trip sample. They remain for the handshake, which has no frame to put a copy in. Copies in real DATAGRAM frames
were not built: they do nothing for a stock client.

## How many, and when

The chance of losing every copy is brought under a tolerance that grows with the frame's length, so a short request gets
more copies than a long response. Copy k of n goes at (k/n) to some power, times a span. All three depend on the runs of
losses that the connection has seen: see [below](#timetables).

- A first loss is never protected unless copies start blind. Two blind copies for the first 60 packets cost 0.39% of a
  clean link, and cut the p99 of a phone's first requests on `city` from 318 to 208 ms.
- The largest single gain came from a bug. When the send buffer shrank, urgent data waited behind the overflow. Fixing that
  took p99 from 206 to 192 ms, and p99.9 from 414 to 316.

## Timetables

One timetable served every link at first: up to 7 copies at (k/n)² of 90 ms, or of 135 ms when runs were long. But a fade
is as likely to end at one moment as at another, so a copy 3 ms after a loss is nearly always lost too, and among short
runs a copy at 90 ms comes too late to matter. Three fresh workloads, with one or two link seeds each. Interactive p99 on
`fading` moves by about 7 ms between seeds.

| Link | Copies, span in ms, power | Interactive p99, ms | MB |
| --- | --- | --- | --- |
| `fading` | 7, 135, 2 | 259 | 294.5 |
| | 7, 135, 1 | 258 | 293.8 |
| | 5, 125, 1 | 254 | 289.3 |
| | 3, 105, 1 | 266 | 284.1 |
| `city` | 7, 90, 2 | 186 | 286 |
| | 5, 60, 1.5 | 181 | 283.6 |
| | 4, 50, 1.5 | 186 | 280.9 |

Now long runs get 6, 120, 1 and short ones 5, 60, 1.5. Until 20 runs are known a connection gets 7, 110, 1.7: with the
short timetable as the first guess, `fading` had 312 ms. The span matters most there. At 100 ms p99 was 298, and when
fewer copies cut the timetable short instead of thinning it, 320. Past the last copy, the next is a round trip late.

**The floor on `fading`.** A fade is under way 8% of the time in each direction and lasts 30 ms on average, so 1% of
requests lose over 85 ms whatever is sent: about 218 ms on an empty link. As a check, a copy every 5 ms (24 at the most)
gave 238 ms, for 40 MB more. The difference is the queue: two in five interactive requests travel during a burst and
start 15 ms behind. We reach about 250. A quarter of the best peer's 661 ms is out of any sender's reach.

**Without priorities** every tile request was small, and so was copied like a ride. The client already spots a burst of
siblings, and now ranks its requests lower: on `rural`, 3 MB less went up and interactive p99 fell from 774 to 666 ms (waves came with it).
Asking the edge to acknowledge every 8th packet saved 0.3 of the 7.8 packets that it sent for a request.

## Fewer packets for a small request

**Problem.** A small request on `city` cost the edge more than it cost nginx, and a visit to a cold connection costs about three times
what a send does. Commit e17d7d6 has a census of what each packet is for, and every variant below behind an environment variable
(`cargo run -p larkwire-lab --example census rides:city`). It counts a visit for packets and timers at least 2 ms apart, and none for the backend's answer.

Packets for each request, in / out at the edge, with rides and payments only (50 phones for 80 s, five seeds). "Stock" is our client in standard mode.

| For | `clean`, before | after | `city`, before | after | `city`, stock, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| The message | 1.0 / 1.0 | 1.0 / 1.0 | 1.0 / 1.0 | 1.0 / 1.0 | 1.0 / 1.0 | 1.0 / 1.0 |
| Early copies | 0.1 / 0.1 | 0.1 / 0.1 | 5.1 / 4.8 | 5.4 / 5.3 | 0 / 5.0 | 0 / 5.2 |
| Bare ACKs | 1.1 / 1.8 | 0.9 / 0.1 | 2.9 / 3.5 | 1.9 / 1.8 | 11.5 / 1.1 | 10.2 / 0.2 |
| The decoder stream | 0.9 / 0.1 | 0.1 / 0 | 0.8 / 0 | 0.1 / 0 | 0.9 / 0 | 0.1 / 0 |
| Retransmissions, overdue copies, probes | 0 | 0 | 0.6 / 0.5 | 0.4 / 0.5 | 0.3 / 0.3 | 0.3 / 0.3 |
| PING | 0 | 0 | 0 | 0 | 0 / 11.2 | 0 / 11.2 |
| All | 3.2 / 3.1 | 2.1 / 1.3 | 10.4 / 9.9 | 8.9 / 8.7 | 13.7 / 18.7 | 11.6 / 18.0 |
| Visits | 4.8 | 2.4 | 14.7 | 7.3 | 25.0 | 14.7 |

MAX_STREAMS is 0.04 packets, and timers that send nothing are 0.1 to 0.3 visits. A stock client keeps its own decoder stream's packet, and the ACK for it.
In the whole rush hour, visits fell from 2.2 to 1.8 on `clean`, from 4.2 to 3.1 on `city`, and from 5.7 to 4.4 for the stock client there.

The copies cannot go: in runs of two, it takes six packets each way to bring the misses well under 1%. But there it is their number that counts, and
not their times. So three things changed.

- **The ACK shares the response's packet.** noq's ACK timer is run early, but only if its next timer is that one, and only for a packet that leaves alone.
- **A Section Acknowledgment waits** up to 3 s for the next request.
- **Copies leave together** where that works. Counting runs could not tell: among copies 20 ms apart a fade looks like a short run, and with rides
  alone `fading` was taken for `city`, at a p99 of 308 ms. The fate of a packet that left *with* a lost one does tell, and that p99 is now 245.
  The driver sends equal packets in a row with one system call.

The edge's CPU, in µs a request, with that commit's binary, side by side on a busy machine, one run each (300 phones on `city`, 600 with no loss, 150 for all requests):

| Requests | Before | After |
| --- | --- | --- |
| Small, no loss | 355 | 314 |
| Small, `city`, 10 s | 679 | 583 |
| Small, `city`, 40 s | 822 | 669 |
| Small, `city`, stock | 1,001 | 894 |
| All, `city` | 375 | 346 |

The rush hour's waits, before / after, as the mean of 12 fresh seeds for workload and link (32 on `rural`):

| Link | Interactive p99, ms | p99.9 | Tile p99 | MB |
| --- | --- | --- | --- | --- |
| `city` | 185 / 187 | 323 / 337 | 783 / 783 | 295 / 296 |
| `fading` | 257 / 255 | 386 / 376 | 840 / 836 | 293 / 294 |
| `rural` | 647 / 619 | 1,314 / 1,222 | 4,836 / 4,882 | 283 / 286 |

The bare ACKs had been doing work: they used up runs of losses, and showed a young connection that its link was lossy. On `rural`, p99 is
683 ms without three more copies, and 629 with. With only rides, in a connection's first 10 s, p99 on `city` rose from 192 to 221 ms until young
connections got every copy, and on `fading` it is still up, from 254 to 283. More blind copies would mend that, but 80 packets of them are over 0.5% of a clean link.

| Not kept | Why |
| --- | --- |
| Judging fades by gaps among the packets heard, too | Reordering passes for short runs: p99 on `fading` was 286 ms |
| Two groups until fades are known, or four | With two, rides on `fading` had 274 ms. Four cost a visit more and gained nothing |
| The copies as one group, 12 ms after the original | 0.1 fewer ACKs, and 0.8 more visits |
| Four copies at once | 0.5 fewer packets each way, no fewer visits, and p99.9 from 329 to 349 ms |
| Sending a copy early when the connection is visited anyway | 0.7 fewer visits on `city` and 2 on `fading`, but p99 in the first 10 s on `city` from 195 to 212 ms |
| An early ACK in every packet, full ones too | Two chaotic tests failed, and bulk data has few bare ACKs to save |

An earlier try at early ACKs always failed the test in which small messages pass large ones. That did not recur, even with an ACK in every packet, so its
cause stays unknown. Fewer packets did bring two other faults to light. Tiles that had waited for a lost insert passed all the others, as their wave's
leaders. And a test's phone started a request only when some packet woke it. We first blamed that on groups of copies passing for rate samples, wrongly.

The controller learned the radio's rate of runs from groups of copies too, and then took a burst's random loss for congestion now and then. Now it
learns from a group's first packet only. In ten runs of the test of long turns, with other seeds each, it backed off needlessly 34 times with no
groups, 16 times with them, and 3 times now. That test still fails with two of those ten sets of seeds, at turns of 80 ms.

Not built: copies that ask for no acknowledgement. They would save about two more packets, but the sender's noq would have to be kept from timing out on them.

## Tiles

I expected copies of retransmissions and parity to matter most. The controller mattered more.

| At the end of a burst | Tile p99, ms | MB |
| --- | --- | --- |
| Nothing | 977 | 282 |
| Copies of retransmissions, after 3.5 round trips | 927 | 289 |
| Parity, after 3.5 round trips | 920 | 287 |
| Much parity, on every burst | 904 | 306 |

Both together gained nothing more. Only long bursts reach p99, so only they get parity. Stock clients get the copies. A
single 440 kB burst takes 643 ms with parity and 754 without.

With waves (scheduling.md) the tail was split again, by oracles. From 781 ms on `city` and 786 on `fading`:

| Change | `city` | `fading` | MB more on `city` |
| --- | --- | --- | --- |
| The rate is known before the first burst | 752 | 764 | 0 |
| Twice the parity, on every burst | 765 | 792 | 23 |
| Almost no copies of responses during a burst | 779 | 790 | -3 |
| More copies of tile requests | 779 | 796 | 3.5 |
| The first three together | 725 | 735 | 21 |

So the first burst is the largest cause, lost requests and repair's own bytes are none, and parity pays only among short
runs: it mended 308 of 438 blocks on `city` and 71 of 302 on `fading`. It now starts after 2.5 round trips with a wider
margin where runs are short (12 ms for 5 MB), and after 4 where they are long. Not built: acknowledging rebuilt packets,
which noq still sends again.

Parity covers packets' STREAM frames, and the receiver puts what it rebuilds into the packet being read, so noq applies
flow control and resets as usual. A parity packet needs a header, so it cannot hold a whole packet's worth: hence shards of
64 bytes. The code is in [edge-memory.md](edge-memory.md#the-parity-code).

## The handshake

Connect and one answer on `city`, p99 of 500: stock noq 5.4 s, ours 0.72 s, a stock client at our edge 3.3 s, our client at
a stock server 1.4 s. A hello is replayed only after 170 ms, so a clean link pays nothing. At first each probe timeout
began a new round of replays, and a phone dialling a dead edge sent 390 packets in 25 s. Now there is one round.

After that round, one datagram for each timeout gave a client twelve tries in a handshake's 10 s. The test of 7,500 hoarding peers found a phone that never
connected: a run of losses took its uplink for 8 s, and the edge had no amplification credit left to outlast the downlink's. Each timeout now sends a second
datagram 40 ms later, as RFC 9002 section 6.2.4 allows. Over 240,000 other phones in virtual time, until the server's handshake is complete:

| Link | Datagrams a timeout | p99, ms | p99.9, ms | Not done in 10 s | Mean bytes |
| --- | --- | --- | --- | --- | --- |
| `city` | one | 661 | 2,334 | 24 | 4,890 |
| | two | 661 | 1,496 | 1 | 4,897 |
| `rural` | one | 2,685 | never | 860 | 11,634 |
| | two | 2,041 | 8,683 | 222 | 11,682 |

The first version did this for every handshake. That broke the limit on hellos sent into a stalled link, so urgent handshakes, and those without repair, keep to one.
[crawling-links.md](crawling-links.md#the-handshake) tried a shorter cap on the back-off, and answering every repeated hello with the flight.

## What repair found in noq

- It keeps a whole packet for each unread frame, duplicates too, so copies broke the memory bound. The tap now cuts out
  duplicates and meters the rest. Its first version took a packet for received that noq had dropped for overtaking the
  handshake, and one new connection in 100 hung when that packet came twice.
- It cuts a batch to the size of its first datagram, and panics if a second loss probe does not fit. Counting two probes for
  each timeout was not enough, since a pause runs many timeouts at once.
- If the two or three challenges of a new path are lost, it never sends again. We make it migrate once more. On `city` that
  leaves over 5% of rebindings with a wait of about 2 s: noq gives up after three timeouts, we restart after 1 s, and that takes two more of the client's pings.
  Padding those pings, so that each earns a whole challenge, changed nothing at p95. It does help at p90 and p99
  ([failover.md](failover.md#a-new-address-whose-validation-is-lost)).
