Its rules for proxies are replaced by [edge-or-plain-server](edge-or-plain-server.md).

# True outcomes

Tests beside nginx and HAProxy showed wrong outcomes and double runs (F901 to F904), and others showed reads that ran twice with no fault (F905 to F907).
Three places each decided what an answer proved, and "not known" was often stored as "no ledger".

## The rules

1. `Terms::weigh` decides what an answer proves, also for an attempt that was left open. The question for a stamp has three answers.
2. With no fault a request runs once, unless its route says `hedge = true`.
3. `Failure::unavailable` decides from a refusal's reason whether to wait or move.
4. `held_to_its_length` holds each source to what it declared.

A reset is still judged in the HTTP/3 core, since `Connection` is public and gives outcomes too. Any peer's GOAWAY is believed: none was seen to be wrong, and
doubting it would fail writes at each graceful reload of a proxy.

## Named edges

A proxy's maintenance page and a plain server's success are the same bytes. Only the app knows that it meant an edge, so naming edges decides. We weighed sending
such a payment with only its key, and doubting the answer. That ends as unknown with a handle that cannot resume, where refusing to send ends as not processed.
`larkwire fleet` names other people's servers as edges and checks every byte itself, so it has a hidden switch, `may_name_plain_servers`.

## Measuring without the app's reads

Padding over TCP alone would always beat a stream that its backend paces, and move a healthy phone to TCP. So QUIC is asked for the same padding first. Our first
version needed TCP's padding even on a path that drops every full packet, and hung there with an edge that has none. That path is now left if QUIC brings only
scraps while it is asked for more.

## A busy backend

`TCP_USER_TIMEOUT` would have been less code than reading `TCP_INFO`. But it ends a connection at any short cut of the network, and at a closed window. The test
of a new dial stays for the first, and the count of retransmissions ignores the second.

## Phones that have shipped (F904)

They draw a second key only when a list of slots shuts the first out, so an unnamed peer now gets a list with every slot. An absent list would not do, since the
header also makes them wait for a shard.

The rest happens between phone and proxy, after the edge has run the write, and no byte of the edge's reaches the phone. The edge could only refuse beforehand.
We did not make that the default. It would stop every payment of every released phone behind a proxy, 0.4.0 included, to prevent a wrong answer that takes a
broken connection. It would also miss an HTTP/2 proxy that adds no header, and every write with no key, which looks like any client's.

We then built that refusal, for a payment that shows a proxy and lacks `larkwire-wary`, and ran it behind nginx and HAProxy. Phones of 0.1.0 to 0.3.0 got no wrong result for a
payment, because none of their six could run, nor any POST of 0.1.0. Phones of 0.2.0 and 0.3.0 still ran a write with no key twice behind HAProxy. So the bug still showed, and we took the refusal out.

## An older latest value (F909)

No client or edge can fix it. After an edge's crash, a value that died with the edge and one that a backend is still working on look the same from outside, for
as long as that backend takes. The connection that could have told them apart is gone. In the first case the newer value must be sent at some time, and in the
second the backend can finish just after that time.

A wait until the older value's deadline would narrow the window without closing it, and stop a rider's position for 75 s at each crash. Refusing the name for
good is safe, and ends the feature at the first crash. Only the backend can order the two, by the value's time, as the manual says.

Reporting each newer value as unknown instead would be true, but nothing could ever end that state: a later answer says nothing of the older value, and a backend
has no deadline. It would also have to outlive the app's process. The older value would still be the one that stays.
