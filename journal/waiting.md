# A phone that waits

## Pings and the battery

An event stream with an event every 15 s cost 324 packets in 100 s on a lossless link, since any open request was pinged after 0.5 s of quiet. The count is of
both directions, without the handshake (`crates/lab/tests/client/battery.rs`).

| Step | Packets |
| --- | --- |
| A body of unknown length is pinged when its next piece is overdue by its own pace, and then ever less often. The edge pings after 25 s, not 5 | 49-51 |
| The edge makes no copies of what it pushes, while the link has lost nothing and the phone has been quiet for 2 s | 33 |
| No second survey once every edge has been measured | 27 |

Twelve of the 27 are the events and their acknowledgements. One fixed long interval would have been simpler, but a stream of one event a second then takes 20 s to
notice a dead edge, where it now takes about 3. A new request is never slowed, as it draws an acknowledgement itself.

A request that awaits its head is pinged after a quarter of its wait so far. So a 20 s long poll sends under 20 packets where it sent 34, and a dead edge adds at most a
quarter to its wait. Over TCP nothing changed: hyper's keep-alive has one fixed interval, and that is 1 s.

## Suspension

A payment that was answered while its app was stopped ended as "no answer came". On waking, tokio runs every timer that is due before it has looked at any socket.
The same held for a body's stall limit, the silence limit, QUIC's idle timeout, the wait for a connection and hyper's keep-alive.

| Option | Verdict |
| --- | --- |
| Read the socket before each timer | Too little. The buffer may have overflowed, and over TCP the answer passes through other tasks first. |
| A clock that stops with the process | A deadline of 30 s could then last for hours, and a request would be sent long after its user gave up. |
| **Put off a limit by as long as it was missed, up to 2 s** | It needs no threshold, and adds a millisecond to a limit that is on time. |

A connection whose timer is a second late also holds all its timers for 20 ms, for the idle timeout's sake, and counts silence from then. A request whose
deadline passed before it had a connection is not sent, so it still ends as not processed.

## Policed UDP

At 200 kbit/s QUIC's handshake wins every race, and half of a screen of tiles then fails. One connection cannot tell a policer from a slow link: a good controller leaves no queue in either.

Moving to TCP on suspicion would put a slow, lossy link's small requests behind TCP's losses. So after 3 s of steady trickle, up to 16 open GETs are also fetched over TCP, for at most 2 s or 256 KiB.
The client moves if they come twice as fast, and leaves QUIC alone for five minutes. A lost trial costs those bytes, and its pause doubles from a minute. A hundred tiles that would take 80 s
all arrived (`crates/larkwire/tests/client/policing.rs`, on loopback). A policed upload is not noticed.
