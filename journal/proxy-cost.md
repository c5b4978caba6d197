# What a proxied request costs

Superseded by [memory-account.md](memory-account.md) for a connection's limit of 1 MiB.

Figures are from one worker on 4 cores of a shared, busy 32-core machine, with the phones and the backend on the same
cores. Absolute times are inflated, so the variants in a row ran at the same moment.

## One connection, 1 MiB

**Problem.** The bound held only for the transport. A phone with 380 stalled responses held 13 MiB
([backend-connections.md](backend-connections.md)), and the transport's own worst case already used all but 4 KiB of the
1 MiB. So requests can have only what the send buffer gives up: 252 KiB, and 231 more until the phone needs all of its streams.

| Option | Verdict |
| --- | --- |
| A fixed cap on requests at the backend | With hyper's 35 KiB each it would be about 20, and a screen of tiles would wait for the backend three times. |
| Leave requests undecoded in QUIC's buffers | Only the head tells a ride from a tile, and a client without a dynamic table fills the window with 110 heads. |
| Stop polling a request until there is room | It stops its upload and its timeouts too, and makes the backend look silent. |
| Read from the backend only what the stream would take now | Chosen. It needs a client with no buffer. No new wake-ups are needed: a read of 512 bytes blocks the stream, and the usual event follows. |
| Keep requests that have no room as a difference from one list | Chosen. About 300 bytes each, against 2,800 decoded. |

The first three were not built. `crates/edge/tests/memory` counts the worker's heap. Each step below was found with it, most
by a histogram of allocation sizes at the peak. The figures are the highest of 5 to 12 runs side by side, in KiB.

| Step | 380 stalled responses | 400 long heads | 300 uploads |
| --- | --- | --- | --- |
| Waiting requests charged to the pool | Rides were rejected | | |
| They borrow the receive window's unused memory instead (one run) | 1,032 | 870 | 810 |
| Heads decoded one at a time. A turn's packets had been decoded together, which could take 16 MiB. | 1,041 | 909 | 817 |
| The schedule's streams boxed, a charge for each open stream, and the worker's own buffers warmed first | 996 | 838 | 767 |
| That charge moved to stalled responses, and the least read cut from 1,024 to 512 bytes | 807 | 828 | 769 |
| A URI no longer shares memory with its list; waiting uploads may start when the window fills | 845 | 843 | 856 |

We blamed hash tables for the excess, and charged for it stream by stream. It was noq, which joins writes shorter than a
packet in a buffer that each stream then keeps. A stalled response costs 3.5 KiB, not the 2.3 that we first charged.
The charges are estimates that this test holds, not a proof, and no test fills every promise of the transport at once.

**What the first version broke** (b705521).

- New requests took each byte that an acknowledgement freed, so behind a slow link the send buffer sank to its floor of 16 KiB.
  See the table below.
- Waiting uploads filled the connection's window, so the running ones could not end. We had foreseen it and given them 2 s,
  but nothing visited a silent connection for 5 s. Now they start or are rejected as soon as the window is crowded.
- A payment of 256 KiB never fitted once the phone had all of its streams. Keyed bodies may now overdraw by 64 KiB.
- A tile with a short head costs more once it stalls than at its start, so enough of them took the rides' reserve and held the
  stream limit down. One marked as bulk is now charged the larger sum from the start, and the reserve holds regardless (1d58c09).

The `rural-no-priority` case of `bench/compare`, seed 29468, one run each:

| Step | Failed | Tile p99, ms | Interactive p99, ms |
| --- | --- | --- | --- |
| The first version | 3.2% | | 6,300 |
| Bulk requests get 48 KiB while responses wait for the link (c9036af) | 0.43% | 10,240 | 784 |
| They leave 144 KiB of buffer once the link has been full | 0.37% | 11,813 | 799 |
| The stream limit grows by a margin, not by a factor | 0.44% | 12,452 | 786 |
| The same with `connection_memory` at 1,280 KiB, and at 64 MiB | 0; 0 | 4,821; 4,616 | 592; 613 |
| Back at 1 MiB, siblings of waiting tiles count as bulk, and guessed rides are capped too (8b95e2f) | 0 | 5,243 | 697 |

Two of those steps were wrong guesses at the cause. We kept them for the buffer that they leave, but did not measure them apart.
A slow uplink delivers a burst packet by packet, so many of its tiles were taken for rides and passed every cap. The limit
still costs this case about 14% at both p99s. It also caps one phone's flood at about 100 requests at the backend.

**Still outside the bound**, until [the memory account](memory-account.md) replaced it. A payment's response could be dropped once it is stored, and
replayed later, but then a payment behind stalled tiles would go unanswered for 30 s. hyper's HTTP/2 client has one window for
all streams, and at 8 KiB it would slow every download. Its server holds each waiting request whole, so over TCP the bound would
allow about 20 streams.

## An HTTP/1.1 client of our own

hyper's client was only 16,000 of about 200,000 instructions a request, which alone would not justify replacing it. The bound did:
hyper keeps two buffers of 8 KiB for each connection, and reads before it is asked. The replacement is about 550 lines on httparse.
It writes the request from the decoded list in one pass, and only the five fields that the edge looks up go into a `HeaderMap`.

| | hyper (836ceaa) | Ours (b705521) | nginx |
| --- | --- | --- | --- |
| µs a request, 200 phones, no loss, two runs | 256, 254 | 219, 223 | 171, 161 |
| µs a request, `city` | 323, 338 | 318, 362 | 220, 228 |
| Peak resident KiB a phone, no loss | 136, 139 | 108, 108 | 536, 495 |
| The same on `city` | 234, 338 | 214, 202 | 891, 832 |

Each edge had a workload of its own seed, which differed by up to a fifth in size. So the gain is about 13% without loss, and
lost in the noise on `city`. Under callgrind the request's task went from 72,000 instructions (at 78811cf) to 53,000, of which 15,000
encode the response's head on young connections and 4,000 copy the body.

httparse reads a chunk line with no digits as size zero, and reads past a bare LF in an extension, so we check both. The parser's
tests feed each short response in pieces of every size. A request counts as not sent only until the first attempt to write it.

## What is left

Half of nginx's CPU cannot be reached from this layer. Under perf at b705521, without loss:

| | Share of the edge | Why it stays |
| --- | --- | --- |
| The write to the backend | 11.2% | nginx makes the same one. 3.3 points are waking the backend, which is the most that batching writes could save. Pipelining would let one slow request hold up others. |
| The read, and epoll | 3.2% | One read for a response of up to 16 KiB, and none that finds nothing |
| The allocator | About 7%, for 75 allocations a request in all layers | None of ours is worth more than 0.5%. We removed the three that parsed `priority`, and did not time it. |
| Checking the head | 1.1% | It is the first to touch a cold token, which the copy would otherwise pay for. |
| Tasks and timers | No entry over 0.2% | |

The response's head and its first bytes were already written in one poll, and so share a packet.

The decoder stream still waits in two places, which do different jobs. HTTP/3 spaces its batches, which compression under loss needs
([qpack-policy.md](qpack-policy.md)), and the scheduler holds a batch until another packet leaves. We did not measure removing the second.

## What the limit broke

A load of phones that stall 100 to 450 large responses while they keep sending rides found four faults, one behind the other. At first
946 of 2,778 rides and payments took over 3 s.

| Fault | How it showed | Fix |
| --- | --- | --- |
| noq returns credit an eighth of a window at a time | Three unread responses held rides after 20 s, once these had used the 32 KiB kept for them | A phone whose window is three quarters unread returns credit after each read |
| Stalled responses come in short frames, so the phone ran out of room before credit, and refused every packet with data | Rides ran at the backend at once, and their responses never came | A phone allows half a window for overhead, not an eighth |
| Before its head is ranked, a response was promised the room of an urgent one | Up to 311 KB waited unpaid for, and rides lost their reserve | At most 48 KiB is promised so |
| The backlog packed every head against the first that waited | After a token changed, 3% of a flood was rejected | Eight misfits in a row make a new model |

The first fix had a fault of its own. It makes noq announce credit by lending one byte, and it took any look at a stream for a read. The byte came,
which was a look, and a stalled connection sent 29 packets a second. Now only a real read counts.

After those, 283 to 529 were late in three runs. [stalled-transfers.md](stalled-transfers.md) has the rest.
