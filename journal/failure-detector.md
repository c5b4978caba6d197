# A dead edge wants haste, and a stalled radio wants silence

Superseded by [the navigator](navigator.md) in its structure and its silence limit. The rules that tell a dead edge from a stall still hold.

The [first detector](failover.md) was tuned on links of constant rate. It dialled after RTT + 200 ms of silence, and again every
0.35 to 1.1 s, its own edge included. That was both too slow and too loud. On `city` a dead edge cost small requests 0.95 s at p99,
against a target of 0.6. And 8 s of silence drew 115 hellos, 141 kB that a stalled radio must deliver before any request.

The figures are from `crates/lab/tests/client/detection.rs`, in virtual time. A p99 is over about 2,400 small requests of 300 phones,
open when their edge fails or begun within 5 s. Timers' jitter is not seeded, so a range is over runs and kinds of fault.

## Order, not time

A phone has one queue each way. So if another edge answers a packet, and ours does not answer pings that left beside it, ours has
failed, however slow the link is. What remains is which packet to send to the other edge. An edge of 0.1.0 turned out to answer any
long-header packet of an unknown version with Version Negotiation, whatever its size. That gave a stateless probe of 56 bytes.

Three round trips of 135 ms and the wait for a late answer already come to 0.59 s, with no loss. So there is no time to probe first.

| The other edge is asked with | p99, s | It costs | Verdict |
| --- | --- | --- | --- |
| A hello after RTT + 200 ms, again and again | 0.93-0.95 | 115 hellos in a silence of 8 s | The old way |
| A probe, and a hello if that is answered | 0.94-0.98 | Nothing at the edges, and no hello in a stall | Kept for links that have stalled |
| A ping, on a standby that every phone keeps | 0.53-0.54 | Twice the handshakes and connections, on clean links too | No |
| **A hello at the first suspicion, kept as the standby** | 0.53-0.55 | On `city`, 32 to 42 of 100 phones have one after 30 s. None on a clean link | Chosen |

The second and third rows were a few lines' change to the fourth, and were measured at the fourth step below. A standby ends at
its idle timeout, unless suspicions keep pinging it, so on `city` most phones will have one in time. That memory is the price of the target.

## What each step gained

| Step | p99, s |
| --- | --- |
| Suspect at RTT + 45 ms, dial once, and move when two later pings are overdue | 0.66-0.70 |
| Pings at 0, 2 and 6 ms. The hello is sent twice, and a repeated hello has the edge repeat its flight. Silence counts from the oldest packet that the last ACK came too early for | 0.54-0.56 |
| Suspect no sooner than a round trip after the first open request, and dial 20 ms later (now 25). Needless dials fell from 98 to 29-51 | 0.56-0.69 |
| A third hello, 32 ms after the first | 0.55-0.60 |
| On a link that has stalled, probe first and keep no standby | 0.55-0.80 |
| Count as stalls only the silences in which a request was open | 0.53-0.55 |

Wrong guesses:

- **A warm standby would be much faster.** With the first rule of proof it gave 0.68-0.72 s, no better than a dial. The wait was for our
  own edge's pings, which had been spaced out to spare the link, and a handshake fits inside that wait.
- **Needless dials come from late acknowledgements.** Putting the dial off by 40 ms in place of 25 changed their number from 79 to 76. Most came from a
  lone packet with no copies, such as a decoder's acknowledgement, that was lost while the phone was idle. The next request then found the
  connection "silent" already. The same packets made some of `city`'s links look as if they stalled, and those phones took 1.1 s.
- **An answer shows when its packet left**, one round trip earlier. After a stall a standby's old answers trickle in, and one ACK of our
  own edge covers a whole burst of pings, so a single loss hid them all. That gave 5 needless moves in 20 phone-minutes. Now a late answer
  only starts a new burst, and the other edge must answer again. That left 0 to 3.

On real sockets (`bench/failover.py`, six runs each) the old detector gave 0.95-0.99 s but for one run in which requests failed, and this one 0.55-0.66, with three runs over 0.6. The slowest 1% are mostly
phones whose handshake needed another round trip, so p99 jumps when a few more do. We guessed that the answer to the third hello came just too late to count as prompt, and allowed it 35 ms
more. Five runs then gave 0.55-0.57 s and one 0.65, which is too few to be sure of the cause.

With a backend that takes 100 ms, p99 is 0.73-0.75 s, down from 1.16. An edge that dies after acknowledging a request owes nothing, so
the client pings 100 ms later, and the rest follows from there. That case **misses** 0.6 s. We did not try pinging beside every request.

## On recorded links

20 phones for 60 s, at 8% loss. The later figures are on the new QUIC engine with the old congestion controller.

| Link, with one edge | Dials | Hellos | kB sent | Small requests' p99, s | Failed |
| --- | --- | --- | --- | --- | --- |
| `verizon-lte` | 83 → 0 | 535 → 0 | 5,170 → 4,571 | 1.58 → 1.45 | 0 → 0 |
| `fast-driving` | 86 → 0 | 474 → 0 | 4,909 → 4,438 | 7.43 → 6.91 | 0 → 0 |
| `att-driving-2016` | 273 → 0 | 2,077 → 0 | 7,282 → 4,821 | 4.97 → 5.01 | 0 → 0 |
| `subway-a` | 293 → 0 | 2,348 → 0 | 7,741 → 4,785 | 5.47 → 5.18 | 7 → 0 |
| `evdo-driving` | 562 → 0 | 4,694 → 0 | 10,545 → 5,480 | 15.9 → 16.2 | 3,148 → 819 |
| Generated, `driving` | 388 → 0 | 3,368 → 0 | 8,924 → 4,782 | 7.30 → 3.04 | 73 → 9 |

With three edges, each phone made about one dial of five hellos, at its first stall, and sent 2 to 6% more than with one (27% on
`evdo-driving`). Most waits on these links are the stalls' own, so the gain is mostly in bytes and failures.

## The silence limit

Ten seconds of silence used to close the connection, with requests that were a second old. The limit now runs for each request, and the
connection lives while any is younger. A 15 s tunnel thus ends on the old connection, and the slowest of 100 phones with a backlog had an answer
0.6 s later. When edges restart instead, the slowest took 1.54 s while a standby from before the outage was trusted and probes left every
250 ms. It now takes 0.9 to 1.2 s.

A phone cannot tell a stall of 11 s from the death of every edge. Raising the limit for all would make every real outage slower to report. So it grows
to eight times the longest stall of the last five minutes, up to 30 s. A link's very first stall can still fail requests at 10 s.
