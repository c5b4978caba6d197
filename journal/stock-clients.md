# Helping a client that we did not write

**Problem.** The `h3` crate on quinn with BBR waited 1,118 ms at p99 against our edge on `city`, and 1,546 against nginx. The aim was
half. Its tiles were worse off with us than with nginx: 3,473 ms at p99 against 1,765. We had put both down to "we cannot repair its
uplink". That was wrong on both counts.

Figures are from quinn-proto against our QUIC layer in virtual time, on a rush hour with requests of 1,130 bytes: 300 to 1,000 phones
for 40 s. It gave 921 and 3,649 ms where real sockets gave the figures above. Differences under 30 ms are noise.

## Tiles: the uplink's queue passed for ours

The tile tail was as bad with no loss at all (2,524 ms on `clean`), so it was no matter of repair. Sixty uncompressed requests take
350 ms of the uplink, and the client's acknowledgements wait behind them. Our controller saw a long queue and widely spread
acknowledgements, and cut its rate, which then outlived the burst. Our own client's requests are too small to show it.

No timestamp separates the two directions. But whatever an acknowledgement waited behind arrives just before it, where the edge can count it.

| With an acknowledgement that came behind large packets | Tile p50 / p99 on `clean` | On `city` |
| --- | --- | --- |
| Believe it | 402 / 2,733 | 467 / 4,394 |
| Replace its round trip with the least | 337 / 1,173 | 439 / 1,821 |
| Take no sample | 340 / 1,169 | 440 / 1,672 |
| Take no sample, and allow a second window meanwhile | 318 / 879 | 401 / 1,786 |

The last is kept. With the next section's changes as well, the second window is worth 240 ms of tile p99 on `city`. At first two large
packets were enough to blame the uplink. That also dropped samples from our own client in standard mode, and 8 of 1,621 single losses
then delayed a stranger. Now it takes twelve.

## Rides: a lone request has nothing after it

Rides far from any burst had a worse p99 (1,075 ms) than all rides together. The client can find a loss only by a timeout, and since
losses come in runs, a quarter of the time both of its probes are lost too. The edge does not know that the request exists. But it can
make the client send *something*: an answer to a PING has a higher packet number, so it shows the gap and uses up the run.

| The edge | Ride p99, ms | Packets a request, up / down |
| --- | --- | --- |
| As before | 959 | 2.6 / 7.9 |
| Acknowledges data at once | 1,019 | 2.6 / 8.0 |
| ... and the two packets after a gap | 872 | 2.6 / 8.1 |
| Only sends a PING every half round trip, for 2 s after a request | 889 | 3.6 / 9.0 |
| Does all three | 675 | 3.7 / 9.5 |
| ... with a PING every round trip, for 5 s | 731 | 3.7 / 9.7 |
| ... every half, for 0.5 s | 800 | 3.2 / 9.0 |
| ... every half, for 5 s | 653 | 3.9 / 9.8 |
| ... every quarter, for 5 s | 635 | 5.1 / 11.5 |
| Every 0.4, for 4 s | 648 | 4.1 / 10.0 |

Neither half does much alone: noq reports a gap only when an ack-eliciting packet follows it, and the answer to a PING is not one.
The tap makes noq acknowledge by putting an IMMEDIATE_ACK frame in front of the decrypted packet. Writing ACK frames ourselves was
the other way, but we cannot see the ECN counts, and a peer turns ECN off when they are missing.

Each PING woke the connection twice, for its timer and for the answer. Now one that is nearly due goes when a packet comes, so answers set the beat.
With only rides on `city` (our client in standard mode, 16 seeds, commit e17d7d6):

| The timer, and how early a PING may go, in round trips | Visits a request | PINGs | p99 on `city` / `fading`, ms |
| --- | --- | --- | --- |
| 0.4, never | 20.4 | 11.1 | 478 / 452 |
| 0.4, 0.28 | 16.9 | 12.6 | 482 / 452 |
| **0.48, 0.35** | 15.1 | 11.3 | 484 / 458 |
| 0.55, 0.4 (5 seeds) | 14.2 | 9.8 | 505 |
| 0.7, 0.35 (5 seeds) | 11.6 | 7.4 | 545 |

Before [the other savings](repair.md#fewer-packets-for-a-small-request) the first row had 25.0 visits, and 467 / 457 ms.

The price is a third more packets on lossy links, so the edge's CPU for stock clients rises there. We chose the wait. An overloaded edge stops it
with the rest of repair. What remains is a ride behind a burst in the client's own queue (about 430 ms with no loss) that is then lost once.

## A budget for the help

The beat ran for 4 s after every request, so a browser with one request a second got it all the time: 4,482 packets in 100 s, against 533 with no help.
The aim became at most twice the packets. Each request now earns two PING frames, and what is saved is spread over about 2 s. A rush hour earns the
full beat from its tiles. noq as the client on `city`, 60 seeds of 200 rides (8 with tiles), as p99 in ms and packets a request both ways:

| PINGs a request, early copies of a lone response | A ride a second | One every 300 ms | With 40 tiles every 4 s |
| --- | --- | --- | --- |
| 0, 0 | 825, 4.4 | 919, 4.2 | over 1,000, 7.7 |
| 0, 2 | 834, 7.4 | 829, 7.0 | over 1,000, 8.0 |
| 0, all | 812, 10.5 | 803, 10.0 | 1,000, 8.2 |
| 1, 2 | 818, 8.8 | 665, 8.4 | 697, 9.6 |
| **2, 0** | 806, 8.1 | 654, 7.6 | 667, 10.4 |
| 2, 2 | 807, 10.7 | 592, 10.2 | 599, 10.6 |
| 9, all (about as before) | 681, 26.5 | 495, 19.5 | 664, 11.0 |

We had taken the copies for the cheap half of the help. They cost as much as the PINGs and buy less, since the tail is the uplink's. So a lone
response gets none while PINGs are being spent, and two when only the downlink loses. The number of acknowledgements after a gap (1 to 3) and the
spreading time (1 to 4 s) changed nothing beyond the noise. The second acknowledgement of each data packet went too, as it needed a PING of its own.

The price is in the first two columns: 125 to 160 ms of p99 for a quiet third-party client. In the test where runs of three take a request and both its
probes, p99 is now 452 ms (one timeout and two round trips), against 394 with the full beat and 804 with no help.

## A stall after NAT rebinding

ngtcp2's client stalled for good in 9 of 30 rebindings. Its window was full, because our acknowledgements had gone to the old port, and it
holds even a PATH_RESPONSE to its window. It sent one only at a probe timeout, after noq had dropped the challenge, and noq sends no ACK
frame until a path is validated. Accepting the late response would not do: the next challenge is a new one, and the timeouts double.

So here the tap does write an ACK frame, into the padding of each challenge. It names only packets that came in order, which noq has surely
taken. After that 40 of 40 runs passed.

## Handshakes that the edge gave up

A stock client's small requests failed now and then on `city`, and once all of one phone's did on `fading`. Every error that we reproduced came from the edge's
10 s for a handshake. quinn doubles its wait after each loss, to 1, 3, 7, 15, 31 and 63 s before it has measured a round trip, and these links lose packets in runs however far
apart they are. Worse, a client takes the handshake for done once it has sent its Finished. It sends requests, and learns of the close only through them.

Now a client that has answered gets 60 s. A Handshake packet shows that, and so does a 1-RTT packet that overtakes the Finished. The first alone covered 311 of 407 timeouts
on an overloaded machine. An address that never answers still gets 10 s, so a forged hello holds no more than it did.

| 1,500 phones with small requests on `city`, 22,775 a run | Errors, before / after | Unanswered 10 s after the last request, before / after |
| --- | --- | --- |
| 20 seeds | 98 (7 handshakes given up) / 0 | 110 / 153 |
| 6 seeds, with all four processes on one core | 157 (11 handshakes) / 25, all of them 503s in one run | 97 / 235 |

So the wait remains, and `bench/scale/run.sh cpu` counts what is unanswered as failed. Given 130 s, eight of the seeds that had left requests unanswered answered them all. The slowest
took 24 to 27 s or 58 to 61 s, which is the client's retry at 31 or 63 s less the warm-up. The trial with 830 failures was not reproduced at its own load, but with 6,000 phones dialling on
cores short of time, up to a tenth of the handshakes timed out. Nor was the run on `fading`, though the same timeouts occur there.

## Tiles rejected on `rural`

The edge rejected about 1.5% of a stock client's requests and cut off a few more, all on a handful of the busiest phones. We guessed at the 176 KiB that waiting requests may hold. That
did it in one of six traced runs, for 110 requests. The rest had waited their 20 s, or stalled for 30, on a link that was four fifths idle:

1. Bursts of uncompressed requests fill the uplink for far longer than the 1.5 s that it may be blamed for. The controller then slows to 15 to 30 KB/s for about 10 s, and 300 tiles gather.
2. One of them still started every 100 ms, each with memory from the send buffer, until that was at its floor of 16 KiB.
3. So little carries 45 KB/s, or six tiles a second, and each that ended was replaced at once. The buffer stayed there for up to 30 s. New tiles also went before the long tails
   of old ones, as the shortest goes first, and those were the ones cut off.

| While requests leave the buffer under 144 KiB and the link is full, a bulk one starts | Rejected or cut off, of 34,519, by seed |
| --- | --- |
| Every 100 ms, as before | 36, 707, 524, 835, 729, 408, 567, 288 |
| **Every 500 ms** | 4, 19, 59, 0, 56, 0, 198, 0 |
| Every second | 64, 39, 14, 133, 0, 19, 0, 0 |
| Never (seeds 2 to 6) | 85, 0, 0, 0, 0 |
| Never, but only under 80 KiB (seeds 2 to 6) | 12, 3, 59, 101, 143 |
| Never, and the uplink is blamed for 15 s (seeds 2 to 6) | 0, 0, 0, 0, 0 |

With the row that is kept none was cut off. Never starting one would halve how many long downloads a busy connection can run, where at 500 ms as many start within their 20 s as before. Blaming the
uplink for longer is the cure for the rest, but blinds the controller during an upload, so it would have to tell many requests from one body. It was not built.

Our own client never met the new rule on `city` or `fading`, and 1 to 3 phones in 100 did on `rural`. In six runs there, with and without priorities, its median tile p99 went from 5,343 to 5,249 ms.
Its interactive p99 was 593 to 733 ms before and 623 to 771 after.

At first (ed168db) the rule had a price where the memory is held by requests that do not end. With 60 long polls and 8 endless downloads on a lossless `city`, half of a burst of 100 tiles
was rejected. The two scenes of `crates/lab/tests/client/backlog.rs` judged each remedy:

| The rule holds | 340 tiles after a slow spell | Runs that lost tiles beside long polls |
| --- | --- | --- |
| Under 144 KiB | 17 to 19 s | 40 of 40 |
| Never | Some are lost | 8 of 400 |
| Only while 14 responses are being read | Some are lost: a short response leaves its task at once, and waits in the queue | Not counted |
| Leaving out requests with no response yet | 18 to 21 s, as tiles that have just started count as long polls | 0 of 12 |
| ... if they hold over 48 KiB | 17 to 19 s | 6 of 400 |
| **Under the same share of what such requests leave** | 17 to 20 s | 0 of 1,200 |

We took the last few failures for a race in the test, and ordering its requests changed nothing. A trace showed the same collapse as on `rural`, in the smaller pool that the polls leave. So the brake is needed there too.

**What is left.** In some runs a phone or two leave hundreds of requests unanswered, with the change or without. Two that we traced reached the edge only after about 63 s, and from a third nothing came for 30 s
in mid-burst. Both fit the client's doubling timeouts in a long run of losses, though we did not trace the client.

The trace also showed bytes that no one is charged for. What is read with a response's head stays in its task while the head waits for room, and is counted only once the head has gone.
One connection's count rose by 126 KiB within a second that way. The memory test passes, but has no scene with a slow link.
