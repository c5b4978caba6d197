# One QUIC engine

**Problem.** noq built each packet, and a second stack inside its keys (the *tap*) parsed and rewrote it. Sent packets, round trips, credit and
limits were kept twice, and each incoming packet was parsed three times. Where the two disagreed there were holes: the tap believed an ACK frame
in a packet that noq then dropped as a duplicate. It also needed a fake controller, a forged transport parameter, a false clock and a detour through
port 0. No library has a hook for sending a frame early or for a new frame, and those are this product's own idea.

17b716e is the last commit on noq. The tap's 4,200 lines went, and its policies (controller, scheduler, repair plan) were carried over unchanged
at first, so that the engine could be judged alone.

## What it is

| Part | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Packets received | A bitmap of the last 1,024 numbers | A set of ranges, and a second window for duplicates | One structure drops duplicates and writes ACK frames, in 128 bytes whatever the peer does |
| What the peer knows of our ACK frames | One packet of ours is watched at a time | A field in every sent packet | Packets that only acknowledge need no record. Ranges are repeated for a round trip longer |
| Packets sent | One ring of packets and one of frames | A map of boxed lists | No allocation for a packet |
| Streams | A sorted list, with the last hit remembered | A hash table | Streams open in order, and the peer has no hash to aim at |
| Reassembly | One buffer from the first unread byte to the last that has come | A heap of fragments that keep their packets | Memory is what flow control counts, so copies and tiny fragments cost nothing. It takes one copy |
| A stream's end | One more byte in its ranges | A state machine beside them | Loss, copies and acknowledgements of a FIN need no code of their own |
| Time | Nanoseconds in a `u64`, saturating | `Instant` | Half the room, and a peer's delay or a long back-off cannot overflow |
| Endpoint and connection | A flag that the endpoint reads after a visit | Events in both directions | The datagram is decrypted where it arrived |
| Handshake repair | CRYPTO frames in new packets | The same datagram again | The old way used a packet number twice, against RFC 9000 section 12.3 |

## Waits, with the policies unchanged

Virtual time, rush hour, 100 phones for 40 s, the mean of three seeds, as 00a40c0 / the engine (6345d78):

| Link | Interactive p99, ms | p99.9 | Tile p50 | Tile p99 | MB, both ways |
| --- | --- | --- | --- | --- | --- |
| `clean` | 169 / 169 | 207 / 193 | 233 / 231 | 653 / 651 | 238 / 238 |
| `city` | 189 / 187 | 362 / 333 | 288 / 284 | 808 / 796 | 298 / 297 |
| `fading` | 254 / 255 | 394 / 365 | 260 / 259 | 868 / 842 | 296 / 295 |
| `rural` | 611 / 620 | 978 / 1,023 | 1,060 / 1,052 | 4,975 / 5,328 | 290 / 288 |

So choosing a packet's contents late gains nothing by itself, which we had not expected: the tap already handed noq its data at the last moment.
Of 127 promise and transport tests, 120 passed on the first run. Four were the old controller just over its bars, and one was the withdrawn 1 MiB.

- **Retransmissions in a list of their own starved.** With one list for urgent data and one for bulk, served before new data of each kind, a flood of
  urgent requests left tiles 4% of the link where 25% is promised: new bulk data got its share, and the lost bytes in front of it never did. They now
  wait in the one queue, at their stream's urgency.
- **A rebinding got faster than its test allowed.** noq spent a new address's whole allowance on a padded challenge. Now a short challenge goes first,
  the response beside it, and the padded one once the address is proven. A ride from a new address takes 136 ms, where it took two round trips.

## Instructions

`valgrind --tool=callgrind larkwire sim --link city --phones 6`, which is 2,417 requests, in thousands of instructions a request for both ends together:

| | 00a40c0 | The engine | With the new parity kernel |
| --- | --- | --- | --- |
| Receiving | 158 | 97 | 85 |
| Sending | 267 | 111 | 107 |
| Of those two, packet protection and TLS | about 65 | 65 | 65 |
| Of those two, parity | 71 | 62 | 47 |
| Of those two, all the rest | 289 | 81 | 80 |
| The whole run, with HTTP/3, QPACK and the simulator | 640 | 411 | 396 |

That is 0.45 of the old cost, and 0.28 for the part that is QUIC's own logic. The aim was a third in all. AES-GCM is the floor: 54 thousand for the 3.4 packets
up and 6 down of a request, at each end. Parity is the rest of the gap.

**The parity kernel** summed shards by each half of their weight, in memory. It now tables the subsets of each four shards once for all rows, and adds those in
registers. We expected 2.6 times fewer instructions and got 1.3 (the decoder's bookkeeping gave the rest): the loop is 15 instructions for four shards and one bit, and SSE2
cannot XOR from memory that it does not know to be aligned. A shuffle or GFNI kernel would take 2 to 8 times fewer, but needs `unsafe` or a dispatch crate for each
processor. A binary code would take about a tenth, for one or two more packets in each block, but released clients could not read it. Neither was built, as the edge's
part is 28 thousand vector instructions a request, or about 3 µs.

A first profile showed parity at four times its old cost. The build had link-time optimisation off, which also turns off inlining between a crate's own units.
