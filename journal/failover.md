# Telling a tunnel from a dead edge

Superseded by [the failure detector](failure-detector.md) and then [the navigator](navigator.md), for the timing of dials and pings.

From the phone, a tunnel, a run of lost packets and a dead edge all look the same: silence. Requests caught by a
dead edge must finish elsewhere with p99 at most 3 s. Yet a move costs a handshake, a cold header table and a cold
window, and in a tunnel it gains nothing.

The figures are from `crates/lab/tests/client/city.rs`: the real client and servers in virtual time, on `city`
links with the rush-hour workload, three edges and one of them paused. A wait runs from the request's own start.
Jitter is not seeded, so a range is over repeated runs.

## When to look for another edge

The client dials a second edge on silence, and moves only if that one answers while the first still does not. So
a false alarm costs a handshake and no more, and the client can afford to be jumpy. With repair on, and 300 phones
on the paused edge:

| Dial after this much silence | Caught, p50 / p99, s | Needless dials, 100 phones for 60 s | Needless moves |
| --- | --- | --- | --- |
| Never: wait for the 10 s limit | requests fail | | |
| 2 RTT + 300 ms | 1.23-1.25 / 2.55-2.66 | 12-20 | 0 |
| RTT + 350 ms | 1.14-1.19 / 2.36-2.58 | 9-20 | 0 |
| **RTT + 200 ms** (600 phones) | 1.09-1.13 / 2.07-2.27 | 22-42 | 0 |
| RTT + 100 ms | 0.95 / 2.20 | 38 | 0 |

The last row was not taken, because the same threshold holds back new POSTs and it leaves no time for one ping.

Wrong guesses:

- **A multiple of the round trip**, as timers usually are. The first version waited three. But the smoothed RTT is
  highest during a tile burst, which is when the most requests get caught. One RTT plus a constant did better.
- **Pinging a quiet edge sooner**, after 250 ms in place of 500. p99 was 2.56-2.63 s against 2.55-2.66.
- **Trying the old connection from a new socket before moving**, in case only the NAT mapping had died. At the end
  of a tunnel, the answer to the last ping was still on its way to the old socket, and was thrown away with it.
  That version made 15 needless moves in 100 phone-minutes. Now the old link gets 150 ms of grace, and is rebound
  only after the move, for the requests that cannot leave it. With pings every 100 ms that left 0 or 1.

## An edge that sends but cannot hear

The fault campaign gave a p99 of 3.1 to 6.7 s for an edge that was cut off, against 2 s for a frozen one. Any packet counted as an
answer, and an edge that hears nothing keeps sending probes, so each of them ended the silence and dropped the second dial.

| What counts as an answer | Caught by a deaf edge, p50 / p99, s | Needless dials |
| --- | --- | --- |
| Any packet | 1.25 / 3.72 | 13 |
| An ACK frame or stream data (d15e376) | 1.01 / 1.96 | 12 |
| **An ACK frame** | 1.01 / 1.94 | 15 |

At first data counted too, since a server with a deep queue can delay an acknowledgement for seconds while a download goes well, and we
guessed that a deaf edge's data would soon stop. An event stream's does not: a later test of faults found phones that held one waiting out a whole cut of 22 s.
A deep queue costs only a needless dial, as the new handshake waits in it too.

## Responses that were already begun

About 3% of the caught requests (194-237 of 7,400) had their head delivered, so the app already held the response.
Failing those would miss a p99 target whatever the timers. Buffering whole responses would end streaming, and a
`Range` request needs a backend that supports it and does nothing for a payment. So the client fetches again, and
checks the new body against every byte that it has delivered. If they match, the app has read exactly the second
response.

The history checker found a fault in the first version. Each new fetch restarted the limit on a stalled body, and
554 bodies made no progress for over 30 s. The limit now runs from when the app began to wait.

The second version compared only the status and six headers that describe the body. An app could then get one
execution's `set-cookie` or signature with another's body. Now the whole head must match but for `date`, `age`,
`alt-svc` and the verdict. The price is that a backend which stamps each response with a fresh ID gets an error where it
had a second fetch.

## When the suspicion is wrong

A false alarm was meant to cost a handshake and no more, but leaving a link cancelled the attempts on it. Under load on `city`, one GET
in 42,287 failed during a drain: a run of losses passed for silence, the response was fetched again, and it differed. The same
cancellation failed a request whose only edge was draining, and a payment whose response was too large to replay.

| Option | Result |
| --- | --- |
| Wait longer before leaving a draining edge | Not built. Any threshold is passed by some tunnel, and requests at an edge that really died wait that much longer. |
| **Keep the old attempt, and read both** (86867f9) | No failure in `suspicion.rs`, where 6 of 8 tests had failed. Caught by a dead edge: p99 1.89-1.95 s, as before. |

The price is in the failures that remain. If the edge is dead and no other can finish the request, the app now hears so at the silence
limit, 10 s, where it had heard in about 2 s. An old attempt's head is taken only once its link answers again: a deaf edge can send
a head and never the body, and that would displace a second attempt that was about to succeed.

An event stream cannot be fetched again, so for it the client has to decide. Silence of 1.5 s while another edge answers (86867f9) still ended
3 streams in 1,800 changes of address. After one on `city`, an edge is mute on that connection for over a second about one time in ten, and for up to 2.6 s,
when a path challenge or its response is lost ([repair.md](repair.md)). Fresh dials to the same edge do not
share that wait, so they settle it (f83326b): no stream ended in 13 runs of 400 tunnels and 2,000 new addresses. About 8% of such events still cause a
needless move, which now costs only time. An edge that is paused for 3 s cannot be told from a dead one, and does end the stream.

At first each stream made its own dials. A phone with 60 streams made 362 when its edge was killed, and 181 at an edge that paused
for 1.8 s, and the verdict slipped from 2.3 s to 4.1 s. A link's streams now share one inquest. It is a shared future and not a lock,
so a stream that nobody reads cannot hold up the rest.

A streamed upload has one source, and a second attempt took the rest of it from the first. A PUT at a live draining edge then failed after
a 3 s tunnel if the other edge refused it. Making every second attempt wait for the body's end (1220bcf) cured that, but an upload at a dead edge
then waited for the silence limit, and failed if more than 256 KiB of it had been read by then. Dead edges are the commoner case, so only an upload at a draining edge waits.
The attempt that loses the body is cancelled. Left open at an edge that was only paused, it drew a 408 for its stalled body, and that displaced the healthy attempt.

The edge states the length of a chunked response that it happens to have read whole, since a known length ranks better. That made 102 of 13,850 identical responses differ from
the rest, and an audit lost tiles to it when their edge died. Dropping the header would cost short responses their rank, so the client now accepts a length that only one
fetch states, and holds the other to it. It does so before passing any of that on: a fetch that turned out longer or shorter had by then displaced an edge that was only paused.

## A new address whose validation is lost

After a NAT rebinding the edge sends nothing but challenges until one is answered, and on `city` 15% of first tries lose the challenge or
the response. We guessed that noq retries late. Its timer is fine, 450 ms at a new IP address. But a challenge fills 1,200 bytes, the
edge may send only three bytes for each that it has had from there, and a phone that is only listening sends pings of 30. So the retry waited
for our own [restart after 1 s](repair.md#what-repair-found-in-noq). A phone that sends a request pays for the retry with it: 0.7% of those waited over 1.5 s.

The table has the longest gap in an event stream of 20 events a second, across one change of IP address. It is over 2,000 phones in virtual time,
and 4,000 in the first and last rows.

| Option | p90 / p95 / p99, s | Needless moves | Verdict |
| --- | --- | --- | --- |
| None | 1.40 / 1.49 / 2.59 | 9.9% | |
| Restart after 0.5 s | 1.00 / 1.19 / 1.87 | 7.3% | A restart voids the challenge in flight. With no loss and a 600 ms round trip, a request's p90 rose from 1.24 to 1.88 s. |
| Send the response's datagram four times | 1.01 / 1.41 / 1.75 | 4.6% | RFC 9000 section 8.2.2 allows one response to a challenge. |
| The challenge's too | 0.34 / 0.77 / 1.43 | 1.3% | It also breaks the amplification limit. |
| Pad three probes in any silence | 1.00 / 1.40 / 1.81 | 3.4% | It costs bytes on every lossy link, where no address has changed. |
| **Pad four probes after a response** | 1.00 / 1.42 / 1.88 | 4.6% | Nothing changes until a challenge has come. |

With just one response lost, a small request now takes 0.90 s, where it took 1.75 s. A lost challenge costs what it did, as the phone cannot
know that there was one. That is 8% of rebindings, which is why p95 hardly moves and why padding once seemed useless.

## Faults that follow each other

In the campaign some rows still have a p99 of 4 to 7 s. We guessed that a phone which has just moved is slower to move again: that it avoids an edge
which has recovered, dials the dead one first, or is patient because a freeze stretched its round trip. None of these showed. Seeds 1 to 4 ran at full size on SQLite,
on a busy machine (0.6-0.9% of requests started late), with each phone's edge, dials and bytes sampled every 100 ms:

| A phone with requests open when its edge is struck | Count | Until it is on another edge, p50 / p99, s | With one dial |
| --- | --- | --- | --- |
| It had been there for 6 s | 1,708 | 0.83 / 2.10 | 95% |
| It had come within the last 6 s | 1,236 | 0.83 / 2.14 | 94% |

One row of the twelve missed 3 s: seed 3's killed edge, at 4.9 s. From when the fault struck, each campaign's p99 was 1.7 to 2.1 s. Of 70,939 caught
requests, 230 took over 3 s:

| What else they met | Count | Longest, s | Where the time went |
| --- | --- | --- | --- |
| No edge left, just before | 145 | 7.7 | Behind the [backlog](#the-order-of-a-backlog). The three phones that we traced had 260 to 340 requests open, and were still fetching them, at about 0.8 of the link's 1 MB/s, when the next fault came 5 to 6 s later. |
| No edge left, just after | 2 | 10.7 | They failed at the silence limit. |
| A frozen backend, just before | 63 | 5.5 | Up to 3.8 s at that backend, through an edge that was well. |
| Another fault, or none | 20 | 3.8 | The two phones that we traced moved within 1 s, and then had 120 to 160 requests to fetch on a new connection. |

So these requests were mostly late before their edge was struck, and seldom for want of a living edge. A row has only 600 to 15,000 requests, and one phone's
backlog can be its slowest 1%: all 53 of seed 3's slow ones at a killed edge were one phone's, and ended within 1.5 s of the kill. The client was left as it is.

## The order of a backlog

After 15 s with no edge, a phone on `city` had its first answer 0.2-0.6 s after the edges returned, so no back-off outlives an outage. But it
had up to 465 requests and 3 MB waiting, which took up to 5.4 s of its link, and they were woken in no order: the oldest finished among the last.
They are now woken rides first and then oldest first (81a4e8e). That took the p99 of their waits from 11.6 s to 10.9 s (one run before, two after).
It can do little more: most of that time no edge was up, and the rest is the link's.

The wait for a stream had the same fault. With 200 requests every 300 ms, some waited out their 30 s while 12,000 later ones were answered. A
fair lock would let a future that nobody polls hold up the rest, so the connection's own task starts them (8abc184).

## A firewall that passes handshakes

Where UDP is dropped only after the handshake, QUIC won every race, and the client went from one silent connection to
the next. Dialling TCP first after one such connection would also send phones to TCP whenever an edge died before their
first response, so it takes two in a row. A handshake is then no proof on the way back either: a QUIC connection has to
answer pings for a second, while TCP goes on serving.

## How often to dial through an outage

New requests must flow within 1.5 s of the end of an outage of 1 to 40 s. Before the handshake had repair, a dial
every 350 ms still gave a p99 of 2.2 to 3.0 s. With it, 350 ms and 700 ms both gave about 0.8 s, so the dials were
slowed. Then 7,500 phones whose only edge was dead sent it 3.5 GB in 25 s. A trace showed 30 datagrams for each
unanswered dial, as every probe timeout restarted the replays of the hello. With that fixed, over 300 outages, four
runs each:

| Time between dials | First request, p50 / p99, ms | Packets a second into a long outage |
| --- | --- | --- |
| 800 ms | 375-388 / 695-872 | 22 |
| **1,100 ms** | 392-415 / 810-1,010 | 18 |
| 1,500 ms | 410-429 / 968-1,060 | 15 |

The target holds at p99, not for every request: the slowest of 1,200 at the chosen rate took 1.62 s. The packet
count is still high. It includes the pings of the first 10 s, which are small. After 50 s the dials slow to one in
6 s, and they stop whenever no request is waiting.

## An edge that answers, but refuses

Moving on a refusal would send every paying phone to another edge each time the shared ledger fails over, and
tiles would notice. So a refused request takes a detour to a second edge, and the phone follows only if that edge
serves it.

Free retries made overload worse: at a saturated edge, 61,705 requests made 195,360 retries. Shed requests now
share a budget of five, then one for every ten responses. A burst of 60 at an overloaded fleet makes 65 attempts.
If one of the five finds an edge with room, the other 55 follow it.

## The thread that wakes an app

The first Kotlin test deadlocked. A coroutine with no dispatcher carries on inside UniFFI's wake-up callback, which
ran on the library's network thread, and it then waited there for another request. Wake-ups now come from a spare
thread, at the price of one more hand-over for each call. That also keeps Python's lock off the network thread.
