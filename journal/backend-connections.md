# Connections to backends

Superseded by [reusing-connections.md](reusing-connections.md) for writes with no key, which now share connections.

This entry dates from when hyper spoke HTTP/1.1 to backends. Payments now reuse connections where [it is safe](proof-of-not-running.md), and
[proxy-cost.md](proxy-cost.md) tells of the client that replaced it.

## A payment takes a new HTTP/1.1 connection

With no fault, no payment may be left in doubt. Yet a backend closes idle connections whenever it likes, and if it does so
as a request is written, the edge sees what a crash would show: no response. hyper gives a request back only if it never
began to write it (`try_send_request`). Its pooled client retries by rules of its own, so we use the connection API.

| Option | Why not |
| --- | --- |
| Send again if a reused connection closes | It runs the payment twice when the close was a crash after the commit. |
| Reuse only connections idle for under a second or so | It narrows the race, but a backend that reloads, or closes after N requests without saying so, still hits it. |
| A new connection each time | Chosen. It costs a handshake, at 12.5 payments a second for each of 400 edges. |

At first the request said `connection: close`, so that the backend held the port in TIME_WAIT and not the edge. But that
lets a backend end its body with the close (RFC 9112 section 6.3), and then a crash in mid-body would be stored as the
payment's whole response. Now the edge closes with a reset. That holds no port either, and the kernel stops resending a
request whose claim has been abandoned, which an operator may by then have settled as not run. HTTP/2 shares
connections, since GOAWAY says what was not processed. We [wrongly](bugs/bug-F880-refused-stream-had-run.md) believed REFUSED_STREAM too. We read h2 0.4.21 to confirm that a stream fails
with the *peer's* GOAWAY only if it is past the last ID, and a test plays both cases in raw frames.

We also assumed that every HTTP/2 backend allows 100 streams. Past a lower limit hyper queues a request unsent, so a
payment behind two event streams waited out its timeout and fell into doubt. The edge now reads the limit from each
connection, and a new connection waits for the backend's SETTINGS.

A third wrong guess was that flow control keeps a shared connection's streams apart. h2 also ends a connection when short
DATA frames lie unread, at 256 bytes each against half of the connection's window. Eight stalled streams of 20-byte
messages did that in a test. Backends have such guards too, as against a burst of cancellations. So keyed requests now have
connections of their own, which costs one more for each backend and worker, and the window is 100 MiB where it was 3. The
streams' windows still bound what is read ahead. The widest window would never end a connection, but would let one hold 800 MiB.

## The proxy's share of the edge

All figures are from one worker on a shared 32-core machine whose load average was 20 to 65. Absolute times are inflated,
so each row of variants ran at the same moment. Unless they say otherwise, they are from before compact blocks and repair,
with glibc's allocator.

Under callgrind the proxy took 43,000 of about 310,000 instructions a request (2,345 requests of the reference workload,
handshakes left out). hyper's connection was 18,000 of them, and the request's task was polled 2.05 times. Under perf it was
27% of the edge's time, of which 11 points were the TCP write and 3 the read.

CPU of the whole edge, in µs a request, with 300 phones and no loss:

| Run | HTTP/1.1, driven by the request | HTTP/1.1, a task for each connection | HTTP/2 |
| --- | --- | --- | --- |
| 1 | 178.9 | 182.3 | 197.6 |
| 2 | 185.1 | 195.6 | 188.4 |
| 3 | 192.3 | 200.8 | 214.5 |
| 4 (under 1% shed) | 223.9 | 237.4 | 232.1 |
| 5 (overloaded, about half shed) | 564.7 | 718.1 | 554.0 |

Letting the request's own task poll hyper's connection saves 2 to 6%, and cancelling becomes a plain drop. The other
variant is one line, `tokio::spawn(driver)`, and was never committed. We expected HTTP/2 to win by sending a burst of tiles
in one write. It cost 2 to 12% more in the four runs that kept up. We did not profile why.

The same profile found two larger things outside the proxy: each handshake did a P-384 exchange (15 million instructions),
and mimalloc took 7 to 10% off the whole edge.

Left alone: the header map is cloned for each try, so that a request can be sent again. Dropping the original head
took 7,000 instructions, so we guess that avoiding the clone is worth 1 to 2%.

## Read buffers

hyper hands out body chunks as slices of its read buffer, and QUIC keeps a chunk until it is acknowledged. So a 6 KB tile
holds the whole buffer for a round trip or more. Peak growth of resident size, in KiB for each of 300 busy phones on `city`:

| Run | Up to 64 KiB | Up to 16 KiB | Fixed 16 KiB | Fixed 16 KiB, chunks copied out |
| --- | --- | --- | --- | --- |
| 1 (request counts differed by 10%) | 220 | 256 | 248 | 291 |
| 2 | 197 | 198 | 210 | 174 |
| 3 (under 1% shed) | 279 | 312 | 328 | 239 |

Smaller buffers were the obvious fix and did nothing. Copying helped in two runs of three, for 0 to 5% more CPU. So we
compared again with mimalloc, buffers of up to 32 KiB and `--standard`, copying only chunks under 16 KiB:

| Run | KiB a phone, uncopied | Copied | µs a request, uncopied | Copied |
| --- | --- | --- | --- | --- |
| 1 | 393 | 306 | 282 | 275 |
| 2 | 298 | 244 | 281 | 282 |
| 3 | 507 | 325 | 286 | 270 |
| 4 | 322 | 278 | 252 | 253 |

That is 14 to 36% less memory for no CPU that we could see. So the edge copies, although the plan was to pass bodies on
uncopied. Four earlier pairs with compact blocks and repair on showed no difference, but most of those edges shed load, and
all took 700 to 1,280 KiB a phone either way.

## A slow phone with many large responses

The aim is that no connection passes 1 MiB. We had phones read 1 MiB responses at 10 KB/s each, from an HTTP/1.1 backend on
loopback, and took the peak resident size of a release build with one worker. An edge grows by about 10 MiB once, even for a
single download, so the table gives the cost of one more phone. Ranges are over three runs.

| Each phone has open | Reads of up to 32 KiB | Reads under 8 KiB, all chunks copied |
| --- | --- | --- |
| 380 large responses | 18 to 23 MiB | 12.5 to 13.3 MiB |
| 60 large responses | 2.8 to 5.2 MiB | 2.7 to 3.0 MiB |
| Edge CPU for one 300 MiB download | 1.62 to 1.75 s | 1.62 to 1.72 s |

A burst of 60 tiles of 6 KB cost 0.6 to 0.7 MiB a phone, leaving out one run in which the 10 MiB step fell inside the comparison.

hyper doubles its buffer whenever a read fills it, and a blocked response holds that and a chunk as large. Reads that never
fill it bring a response to about 35 KiB, near the 32 KiB that the worker's budget lends for it. That budget is what protects
the edge, and it had been counting about 60% of the truth.

That missed the aim, and hyper's HTTP/1.1 client has since been replaced: see [proxy-cost.md](proxy-cost.md). None of these figures
counts the kernel's receive buffer of each backend connection.

## Finding a paused backend

A stopped process still accepts connections, in the kernel. At first only a request's timeout made a backend suspect, so
for 25 s every payment sent to it fell into doubt. Now a second with requests waiting and no answer starts a probe, which
has 3 s. A long poll looks the same, which is why silence and single failures never take a backend out by themselves.

## Unread bodies on HTTP/2

An audit had one phone send two 3 MB uploads that an HTTP/2 backend did not read. They used up the window of the shared connection, and any phone's
200-byte PUT then waited 25 s. We had guarded only the other direction, where the window is ours to set. hyper does not say how much of the backend's window is left.

A connection for each large or streamed body cures it, and was built first. But every gRPC call is streamed, so 7,500 phones that each watch a ride would have held 7,500 connections.
Now a connection takes its next such request once the last one's body has ended within 4 KiB, so calls that send one message share, if they come one after another. A burst of 60 still opened
60 connections, so a gRPC call now gets 5 ms for its body to end, and then counts as small. Small bodies that were read whole never meet a large one.

At first a connection was also reused once its request had ended. But a backend can answer early, or be cancelled, and still hold the body, and the next large payment then stalled.
So each body over 4 KiB costs a dial, as every POST does on HTTP/1.1. Left to the sweep, such connections piled up, 396 for 100 callers, so each now closes with its response.
hyper shuts a socket down before it drops it, which left a few in TIME-WAIT, so it gets one that ignores that.
