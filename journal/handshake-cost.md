# What a newcomer costs an edge

## The problem

Storms of cold phones are bound by the edge's CPU. A handshake took 275 µs, and a newcomer's first answer 985. **This gap is still open:** one part got faster, by less than whole runs vary.

## Where it goes

One worker, 1,000 new phones a second on `city`, a chain of 4 kB with a P-256 key, and one read of 600 bytes each. The machine was shared and busy, so shares say more than times. Before any change:

| Of 823 µs | |
| --- | --- |
| The kernel | 171 |
| QUIC | 129 |
| X25519 | 117 |
| The driver and the server | 71 |
| Allocation and the timers' heap 55, copies 42 | 97 |
| The signature | 40 |
| Hashes 34, rustls 30, AES 28, the rest of `ring` 10 | 102 |
| QPACK 25, the proxy 19, HTTP/3 18, the rest 34 | 96 |

TLS is under a third. Most of the rest is packets: on a link with no loss one newcomer is 17 datagrams in and 10 sends, and the chain leaves three times. Those copies buy [two round trips](two-round-trips.md) under loss. With no delay, and so no copies, a newcomer took 726 µs in place of 905.

**The floor** is about 190 µs: X25519 64, the signature 32, hashes and AES about 40, and three sends and three receives, estimated at 55.

## Libraries

Medians of 15 rounds of 200, in µs, on that machine.

| | `ring` 0.17 | aws-lc-rs 1.20 | Graviola 0.4 |
| --- | --- | --- | --- |
| X25519, a key and an agreement | 130 | 67 | **64** |
| A P-256 signature | 32 | 32 | 34 |
| An RSA-2048 signature | 1,193 | 599 | 1,322 |

A server now takes X25519 from Graviola, which has s2n-bignum's assembly and needs no C compiler. aws-lc-rs would add 90 s of CPU to each build. It would pay only with an RSA key, and a P-256 key saves far more.

We expected the nine calls of `getrandom` to matter. Each takes 0.3 µs.

## What it gained

µs of the edge's CPU for a first answer, with 500 new phones a second on `city`, three runs each in turn. The second column has all of the release's changes to the edge.

| | Before | After |
| --- | --- | --- |
| Launches | 895, 884, 947 | 912, 888, 826 |
| One launch and two restarts | 826, 850, 837 | 739, 837, 775 |

The new X25519 by itself should save about 65 µs. A test build took 1,090, 969, 843 µs with it, and 1,009, 1,013, 1,021 without, which cannot show it. A restart now needs no chain and no signature, as it has [a ticket](saved-tickets.md).

## Next

Count instructions, or use a quiet machine. Then look at the copies: a busy worker could send its chain once, and the client repeats its Finished four times before any answer could have come.

## With a longer beat

`scale.py newcomers` now measures this. On the busy Xeon, [the beat](a-beat-by-distance.md) by itself took a newcomer from 693 µs to 584, in one run side by side. Nothing else was changed for it.

| Of 584 µs | |
| --- | --- |
| Cryptography and rustls, of which X25519 is 54 | 165 |
| The kernel, for 12 sends | 130 |
| QUIC | 90 |
| Copies and allocation | 60 |
| HTTP/3, QPACK, the proxy, the driver and the rest | 139 |

The floor of 190 µs is for three sends. A trace of one newcomer has 13 to 16: the chain three times in five or six, a probe of the MTU, the answer three times, and four or five short packets. Those copies are what gives a launch two round trips under loss, so the gap stays unless they go.
