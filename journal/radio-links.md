# Congestion control and repair on recorded links

[congestion-control.md](congestion-control.md) built a controller for constant rates with random loss. This entry replaces
its rate estimate, its probe and its steering. Its loss test and ceiling stay. All figures are from virtual time.

## The problem

On six recorded pairs (`city`'s delay, a 1 MB queue) the controller of 0.1.0 gave tiles a p99 of 1.3 to 10 times the link's
floor, and small requests 1.1 to 7 times. A stall made it forget the rate, any queued round ended a climb, one packet in a
stall could become the minimum round trip, and copies piled up in a stalled uplink.

## Method

The simulator took 10 core-seconds for a case, so the first work was on a model of one phone's packets with no TLS or HTTP,
about 25 times faster, with the real controller in it. An evolution strategy tuned the constants there, on fresh seeds in each
generation: five generated radios, three recordings, and constant links as constraints. The other three recordings tuned no
constant of the rate law, but we read their slowest requests and chose the stall rules with them in view. So only new
recordings are a clean test.

## What is there to gain

Oracles in the model gave one kind of traffic a link to itself. Interactive p99 in ms, no loss:

| Recording | Floor | Rate law | Responses pass the tiles | Requests pass the tile requests | Requests pass the ACKs |
| --- | --- | --- | --- | --- | --- |
| ALCC CityDrive | 161 | 260 | 163 | 260 | 257 |
| Verizon LTE | 1,026 | 1,265 | 1,012 | 1,205 | 1,277 |
| AT&T driving | 3,006 | 4,313 | 3,993 | 3,267 | 4,470 |
| New York subway | 2,533 | 3,793 | 3,154 | 3,490 | 3,796 |
| EV-DO driving | 7,774 | 12,927 | 8,281 | 12,159 | 13,097 |

The downlink's part is what was sent in the round trip before a dip could be known. Only sending less shrinks it, and on a calm
link that is the same round trip that decides the median tile. The uplink's part is bytes that could have stayed in the phone.
ACKs do not matter. Peers that fill the queue have a tile p99 near the floor for tiles, so no sender can be far below them there.

## Two controllers

Both use one-way delay, the stall rules and the old loss test.

- **A delay window** (commit 4cb3d5b), like Swift and C2TCP. It has no model of the link: the window grows while the queue is
  under a target, and is cut in proportion once a round trip when it is over.
- **A rate law** (kept). It averages the bottleneck's rate over half a round trip of busy time, predicts the queue that a packet
  sent now would meet, and paces to bring that to a target within half a round trip. Like Sprout, it starts a burst below the
  last rate, by how much the link has swung.

0.1.0 : window : rate law, in ms, with 8% loss, 100 phones and a seed that tuned nothing. The window lacks the later fix for reordering.

| Link | Floor | Interactive p99 | Tile p50 | Tile p99 |
| --- | --- | --- | --- | --- |
| ALCC CityDrive | 163 | 302 : 304 : 298 | 327 : 332 : 336 | 1,666 : 1,308 : 1,392 |
| Verizon LTE | 821 | 1,205 : 1,191 : 1,190 | 577 : 495 : 511 | 7,283 : 4,706 : 4,735 |
| AT&T driving | 3,297 | 4,850 : 3,797 : 3,906 | 1,091 : 754 : 763 | 13,861 : 9,019 : 8,569 |
| T-Mobile driving | 951 | 6,214 : 3,035 : 2,814 | 476 : 456 : 417 | none : 10,338 : 7,487 |
| New York subway | 2,515 | 4,948 : 4,004 : 4,112 | 744 : 615 : 593 | 23,921 : 18,235 : 15,475 |
| EV-DO driving | 5,386 | 16,974 : 11,698 : 11,387 | 20,480 : 15,311 : 13,459 | none |
| These and five generated, over 0.1.0 | | 0.84 : 0.85 | 0.83 : 0.82 | 0.58 : 0.55 |
| The same with no loss | | 0.86 : 0.85 | 0.86 : 0.85 | 0.65 : 0.63 |
| `city` (60 phones) | 140 | 185 : 206 : 180 | 293 : 310 : 296 | 812 : 844 : 811 |
| `fading` (60 phones) | 140 | 249 : 249 : 273 | 263 : 287 : 266 | 883 : 865 : 853 |

The surprise is how close they are: the link sets most of the result. The rate law won by 5% of tile p99 on radios, and because the
window is 5 to 10% slower than 0.1.0 for tiles on constant links. (Over 300 phones `fading` has 254 and 256 for 0.1.0 and the rate law.)

## What each part gains

The change in the model when one part is taken out:

| Without | Interactive p99 | Tile p50 | Tile p99 |
| --- | --- | --- | --- |
| Timestamps, as with a third-party client | -1% | +5% | +7% |
| A longer queue on a link that swings or stalls | -5% | +16% | +27% |
| The cautious start of a burst | +9% | -11% | 0 |
| The limit on a stall's weight in the rate | -1% | +4% | +9% |
| A wider window while ACKs queue | -1% | +1% | +7% |

In the simulator, on the six recordings, the stall rules took interactive p99 from 0.94 to 0.78 of 0.1.0's with loss, and from 0.97 to
0.83 without. While the oldest packet is well overdue, bulk data waits, an urgent frame gets one copy, and others none. After a long
stall an urgent frame gets two, and a probe timeout sends a bare PING. No copy at all in a stall was 5% worse than one.

Two faults turned up that had nothing to do with stalls:

- **Reordering passed for loss.** A gap in the peer's numbers was counted and never taken back, so 1% of reordering on a lossless link
  doubled the uplink's bytes.
- **Rides in a flood shared its copies.** Among 200 small requests at 300 ms and 5% loss, ten open rides passed for a crowd, and at the
  edge every small response wanted five copies of a budget that had one for every three. Four times the budget left rides' p99 at 638 ms.
  Telling the rides apart gave 328 ms, with fewer bytes.

## Tried, with no gain

| Idea | Result |
| --- | --- |
| A timestamp for every packet | Not built: eight packets span no more than the jitter, so the largest says as much |
| Sending on while the uplink is silent, with the phone's repeated ACKs to show that the downlink is not | 2% of tile p99 at first, and nothing once the window allowed for queued ACKs |
| Returning to a long-run mean rate after idle time, or hastening back to it after a dip | Within 3%, for more state |
| Capping the rate at that mean | Under 1% for small requests, 1 to 3% worse for tiles |
| Taking one small packet's long wait as a rate, or as a state of crawling | Nothing beyond the stall rule |
| A queue target that grows with the burst's age | Nothing beyond the one that grows with swings |
| A smaller first flight where jitter is high | Nothing for small requests, 2% worse for tiles |
| The old probe, whose gain was the cube of the growth | No better than a gain that grows with each clear round trip |

Not tried: a sliding-window code in place of copies, and L4S's response to ECN. The lab's links mark nothing.

## Sharing, which the model could not see

The tuned law passed every single-flow test and failed the crowd: ten downloads filled the buffer and dropped 25%. We blamed the
short averages, the gains and the clocks in turn, wrongly. Each newcomer takes the queue that it finds for part of the path, and adds
25 ms. Older flows did not yield, since each predicted that the queue would drain as it slowed, while the others refilled it. Three changes
mended it, and each is needed:

| Change | Median delay with ten flows, of 60 ms unloaded |
| --- | --- |
| None | 313 ms |
| No drain is predicted once the queue has been over its target for a round trip | 120 to 300 ms, by seed |
| ... and a newcomer that got little all but stops for a round trip, as in LEDBAT++ | 125 to 135 ms, but Jain's index down to 0.77 |
| ... and the longer queue for swings fades while the queue never runs dry | 119 to 138 ms, index 0.99 or more in 12 runs |

Fairness also wanted slower averages than the radios did (0.55 of a round trip, not 0.42), which costs tiles about 3%.

Against Cubic a yielding flow aimed at an ever longer queue, so it never drained and never noticed the rival. Now a long queue always
starts a drain, and it takes two clear drains to end the Cubic mode. Over buffers of 30 to 500 ms, both orders and four seeds:

| | Our share | Runs of 40 under a quarter |
| --- | --- | --- |
| The old controller | 0.13 to 0.71 | 4 |
| Now | 0.24 to 0.71 | 1 |

## Left

[crawling-links.md](crawling-links.md) has since dealt with the short buffer, the policer and the p99.9 on `city`, and in part with EV-DO.

- A rival that keeps the queue under about 50 ms and overflows only its own packets looks like one of our own flows, and gets more than half.
- At a policer whose acknowledgements come in batches every 20 ms, one trial sent 2.7 times the link's rate, where the old controller stayed under 2. We did not trace it.
- Flows that all join a full buffer can take their own drops for the radio's loss.
- On EV-DO, where the workload asks for nearly all of the link, a sixth to a fifth of requests still pass their deadline. The downlink
  idles whenever the uplink stalls, and peers with no window limit do not.
- The first round trip of a burst on a calm link: interactive p99 stays at 1.5 to 1.8 times the floor there.
- A transfer needs 1.5 s to reach 300 Mbit/s at 100 ms, so 300 MB average 259 Mbit/s down and 238 up.
- On `rural` interactive p99 sits where one request in a hundred loses every copy, so it swings by seed. Over six seeds it is 647 ms
  against 0.1.0's 601, and tile p99 is 5,099 against 4,855. The old controller on the new engine has 644 and 5,235. It was 678 while
  an overtaken packet was taken back from the losses but not from their runs, which made runs seem short and copies too few.
- On real sockets, with three seeds not used for tuning, `rural` came out the other way: 541 ms against 590. On `city`, p99.9 went from 341 to 443 ms, which we have not traced.
