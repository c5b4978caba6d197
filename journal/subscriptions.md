# Subscriptions

## The problem

Drivers waited for offers on an event stream, as 0.5.0's guide said to. After an edge's death they heard nothing for 12 to 22 s, and an offer
lasts 15. A quiet stream was pinged only every 20 s, and reopening it was left to the app.

| Offers in the 15 s after an edge is killed, on `city` | Never shown | Shown after 5 s |
| --- | --- | --- |
| 0.5.0, and the app reopens its stream | 136 of 193 | 0 |
| With `Last-Event-ID` and a mailbox | 23 of 318 | 143 |
| With the backend's heartbeats every 4 s too | 0 of 193 | 4 |
| A subscription, in a later run with 1,500 drivers | 0 of 823 | 0 |

## Noticing

A request states its limit to HTTP/3, which pings just early enough. Heartbeats from the backend would cross the edge for every phone, and each app
would have to time them.

The navigator is unchanged. It suspects an edge as soon as an answer is overdue, and then sends a burst of pings and a hello. On `city` 15% of
lone pings or their answers are lost, which would be three searches a minute for a phone that does nothing. So while streams only listen, the link
reports a ping as owed two round trips later, and QUIC's own probes go first. The pings come that much sooner, so the stated limit still holds.
That leeway was there from the start, so its gain by itself was not measured.

A waiting phone on `city` sends and gets 82 to 88 packets a minute, and 44 on `clean`. That is more than heartbeats every 4 s, at 28, and it is the price
of the default of 3 s. At a limit of 60 s it is 6, on `clean`. A ping and its answer every 2.6 s are the floor for that limit, unless the edge were to send
unasked packets that nobody acknowledges, which QUIC has no use for and which would not keep a NAT's mapping.

## Moving

A subscription watches for its link to stop being the main one, whatever the reason. It then asks for a new stream, and reads the old one until the new head comes.
*Pausing the old stream meanwhile* would need no record of what it gave, but would lose the events of a backend that has no mailbox, and delay the rest.

A first test of a drain asked for a p99 of 0.6 s from about 90 offers, which is their maximum. It failed at 603 ms when an unrelated change shifted its draws, on an offer
that came 8.7 s after the drain: with no fault at all, `city` held the slowest offers of three runs for 0.7, 1.2 and 1.3 s. It now measures a thousand, bounds each by 1.5 s, and a second test allows no
offer a round trip on a link with no loss. That tail was not shortened. From reading, it has two causes: an edge gives a push no copy until it has seen the link lose, and
it has few samples of a waiting phone's round trip, so its probe timeout is long.

## Repeats

| Rule | Fault |
| --- | --- |
| Drop any ID that has been seen | A backend that counts from 1 on each stream loses its events after every move. So does one that gives a batch one ID. |
| Drop any event whose ID, type and data have been seen | This was landed first, and was wrong (F2542). With IDs that are seconds, `online`, `offline`, `online` on one stream left the app offline. |
| Drop only the start of a new stream, as long as it follows what was given | Chosen. Where a replay is ambiguous it repeats an event, and loses none. |

## Why phones move with no fault

A trial of 0.5.0 had found 52 of 100 phones with their stream at one edge and their requests at another, after two minutes on `city`, and none on `clean`.
These runs count the phones that moved in two minutes ([moves-with-no-fault.patch](studies/moves-with-no-fault.patch), and `bench/offers.py calm`).

| Three edges, on `city` | Moved |
| --- | --- |
| Virtual time: a plain stream, and no requests | 3 of 200 |
| With a write every 4 s; every second | 9; 18 of 200 |
| With a write every 4 s, and TCP allowed | 12 of 200, and 0 on `clean` |
| The same with a subscription | 3 of 200 |
| Real processes: a subscription, and a write every 4 s | 7 of 300 |
| The same through a `larkwire link` before each edge | 15 of 300 |
| 0.5.0's `fleet`, with no stream and a write every 4 s; every second | 3; 1 moves by 100 |
| The same through `larkwire link` | 0; 4 moves by 100 |

**Every one of those moves was a wrong suspicion.** A run of losses takes a lone packet and the first pings after it, while another edge answers. The counts are too small
to say much more: the chance seems to grow with the number of lone packets.
Two guesses were wrong: no phone moved for a survey, and none began on TCP and returned to QUIC.

The trial's rate was not reproduced. At these rates a move costs one handshake, and the stream now follows it, so the navigator's patience was left alone:
more of it would slow every real failover.

## Telling the backend

`client_silence` uses the same limit at the edge, where it fails the request. Over TCP it is the kernel's keep-alive and `TCP_USER_TIMEOUT`, which cost no timer
and work for HTTP/1.1. Linux applies that timeout to a live client's closed window too, so the edge lifts it while a write waits. That kept a phone which had fallen
behind and then gone (F2547), so with this setting it is not lifted. The setting is off by default, since it ends streams in tunnels.
