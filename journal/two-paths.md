# Two paths at once

## The problem

On one link the floor is 0.63 of our p99, and [a prototype](studies/README.md) that copied urgent frames to a second path got 0.2. The phone to beat has one
path and follows its system, which [costs about 3 s a fade](second-network.md).

## The shape

| Question | Chosen | Rejected on paper, and why |
| --- | --- | --- |
| Where other paths live | In a box, swapped into `Quic::path` while one of their packets is read or written | An index in every rule: a lone path would pay for it, and every line of recovery would change |
| When that box exists | Once a client is given addresses, or a peer sends a multipath frame | At negotiation: every phone would cost the edge two more paths |
| Who carries what | One main path does all that a lone one does, and the other takes copies | Striping by round trip, as TQUIC does: half of all bytes would be metered |
| The handshake race | Two connections, of which the first to finish stays | One hello on both networks: the server binds to whichever arrives first, which may be the one with a dead downlink |
| Acknowledgements | On their own path, so that a round trip tells a path's health | On the fastest: a dead uplink would look sound |

With one path, `sim --phones 30 --seconds 30` printed the same bytes as before on `city`, `rural --cold`, `fading --standard` and a flood. Whole trips differed,
probably since the new transport parameter adds three bytes to a flight that is not padded.

## What each rule gains

These are in virtual time: 150 phones in rush hour, seed 1, `city`'s delay and loss on both networks. Ratios are geometric means over `car3`, `walk-out` and `stalls1`,
to 0.3.0 on the first network. `car1` and `stalls2` were never tuned on, and `walk-in` was looked at once, for launches. Each row changes one constant or condition of the first design.

| Variant | Small p99 | Tile p99 | Link bytes | Metered share | Second radio awake | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| When late, first design | 0.068 | 0.130 | +2.9% | 19.5% | 84% | |
| Each frame waits out its own lateness, even on a path that is late | 0.076 | 0.132 | +2.7% | 19.1% | 73% | yes, for the radio |
| Late after 180 ms, not 100 | 0.078 | 0.137 | +2.4% | 18.4% | 71% | |
| The server does not follow a client's detour at once | 0.083 | 0.123 | +2.7% | 19.6% | 84% | |
| No pings on a late path | 0.068 | 0.121 | +3.0% | 28.6% | 89% | |
| Failing after 500 ms, not 300 | 0.068 | 0.143 | +2.5% | 16.1% | 83% | |
| One close copy, not two | 0.069 | 0.133 | +2.6% | 18.8% | 84% | |
| A trial of 4 s, not 2 | 0.067 | 0.126 | +2.9% | 22.2% | 84% | |
| No word of what the failing path has delivered | 0.067 | 0.129 | +3.0% | 19.6% | 84% | |
| No rule for a path that crawls | 0.068 | 0.127 | +2.9% | 19.4% | 84% | |
| Late after 180, failing after 600, own lateness | 0.090 | 0.154 | +2.1% | 15.9% | 57% | |
| Always | 0.040 | 0.126 | +4.3% | 20.6% | 100% | |
| Always, with at most 4 copies on the first path | 0.041 | 0.128 | +3.0% | 20.5% | 100% | 3 |
| The same with 2 | 0.044 | 0.132 | +0.0% | 20.5% | 100% | |

- The rule for crawls gains nothing on these recordings, whose fades are sudden. On a steady 0.5 Mbit/s it takes tiles' median from 6.4 s to 0.54, and 834 failures to none.
- **A wrong guess:** fewer copies on the first path looked free for "when late" too: three gave 0.076 for +0.5% of bytes. But on plain `city`, with no fades, they made the small p99 1.38 of
  one path's, and 1.26 on `rural`. So only "always" has that cap.
- Three pings 20 ms apart still let runs of losses pass for a failure, and 2.8% of `city`'s bytes took the metered path. Six pings 5 ms apart leave 0.2%.
- With a second network of 0.5 Mbit/s, tiles' p99 was 1.07 to 1.22 of one path's in six runs. Waiting a second longer before a path that is known to be slow, and returning early from it, gave 1.04 to 1.16.
  What is left is probably the first flight into a path whose rate is unknown. A looser rule for crawls changed nothing.

## What tests found

- **A launch as Wi-Fi dies.** On whole trips the p99.9 was still 24 s. A handshake had won on Wi-Fi, and the IDs for a second path never came. The client now moves its one path with its Finished.
  `wi_fi_may_die_at_any_moment_of_a_launch` tries 40 moments.
- **noq** sends all acknowledgements on its lowest path, whatever status we announce. Moving our data without proof only went to and fro. What works is a challenge on the other path,
  then PATH_ABANDON, repeated at each probe timeout. noq also ignores the abandonment of a path that it never saw, so we free an ID on the acknowledgement alone.
- **Seeded peers** found a frame that named a path over the peer's limit, and a response sent to an empty connection ID.
- **A second reader** found that a new path whose challenges had lapsed could move away and back, and so lose its amplification limit. The seeded peers had not.
- **The navigator** dialled another edge at each stall of Wi-Fi. A connection now owes an answer only from when its second path is asked.
- **Parity names packets by number.** Made over one path and sent on another, it would rebuild wrong bytes. So each path has its decoder, and only the main path makes parity.

## Left open

- "When late" adds under 0.3% in copies, but 2.7% to all link bytes. A handover adds 1.3%. The rest is probably the window that was in flight when a path failed, and is sent twice.
- On real sockets, with small requests alone, TQUIC's redundant scheduler had a p99 of 148 ms on `car1` against our 271 for "always". Ours is two round trips, probably a write's check after a rest. Under
  rush hour TQUIC's was 2,863 ms. It is barely tuned, and those runs were six at a time on four cores.
- The lab's radio wakes at once. A real one takes about 260 ms, which "when late" would add after a sleep.
- Whole trips gained less (0.21 and 0.19, one seed), before unmarked requests counted as urgent and before the early move. They were not measured again.

## A path that stays slow

Once streams had credit of their own, the test of a crawling network failed. The new frames had only moved its losses. A trace showed the edge on the recovered path, where its controller
held 149 kB/s for ten seconds with 650 kB waiting, beside a path that it had measured at 593. That was above the rate below which a path could count as crawling.
We have not found why the controller stayed there. Over ten seeds and both policies:

| Change | Slowest tile, mean / worst ms | Tile p99 | Bytes on the second network |
| --- | --- | --- | --- |
| None | 2,612 / 13,983 | 1,648 | 35% |
| A backlog of half a second, or one that is all in flight, counts too | no gain | | |
| A path forgets its rate however its trial ends | 2,601 / 13,983 | 1,639 | 30% |
| A path crawls at any rate, beside one that was measured as three times as fast | 1,951 / 3,946 | 1,387 | 40% |
| **Both of those** | 1,859 / 2,584 | 1,379 | 31% |

The figures above this section are from before that change.
