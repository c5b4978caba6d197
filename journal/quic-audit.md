# Testing the QUIC engine against a hostile peer

## The problem

The engine had only met honest peers. The worst faults of other stacks need a peer that holds valid keys, which no byte-level fuzzer reaches.

## Options

| Option | For | Against |
| --- | --- | --- |
| Two engines, with a hook that injects frames | Little code | A mistake in the coder hides on both ends, and the hook cannot set header bits or lie in the handshake |
| A peer with its own coder over rustls (chosen) | Any frame, number, bit, key phase or parameter. No hook in a connection | A second coder. Three mistakes in its model gave false alarms |

The peer has a monitor that checks the rules for senders on every packet, so each test and each fuzzing input checks them too.
A fuzzing input is a script for the peer, the network and the application. Most of its steps are legal, or the connection would die at the first.
At its end the peer may turn honest, and then all that was written must arrive. The connection is weighed by dropping it under a counting allocator.

## What was found

Each has a test that failed before its fix.

| Fault | Found by |
| --- | --- |
| A client that chose a reset token of zeros received other clients' first datagrams, if those end in zeros | Reading |
| Retiring IDs unseen, while the window was full, grew the queue of NEW_CONNECTION_ID frames without bound | Reading |
| Answers to an address with another IPv6 flow label escaped the amplification limit | Reading |
| A connection stalled for good when over 1,024 small packets were lost together | Reading |
| A packet could hold 280 ACK frames, each a pass over all sent packets | Reading |
| A packet that was refused for its gaps could be replayed | Reading |
| Each MAX_STREAMS frame queued an event. A reset revived a drained connection | Reading |
| An old path's packets gave round trips to the new. A client held PATH_RESPONSE until confirmation. Two TLS errors had the wrong code | Listing the RFCs' rules |
| Patchy acknowledgements of a trickle filled the record of sent frames: 1.1 MB for 300 bytes | Fuzzing, 10 minutes on 6 cores |
| A Retry token of about 1,150 bytes made a client send ACK frames without end | The long run |
| Responses that began as urgent overfilled the send buffer: 588 kB for a limit of 100 kB | The long run |
| Huge datagrams could make a client keep 12 MB for parity | The long run |

No input made the engine panic, or gave wrong bytes.

## Faults put in on purpose

A script put 66 faults into the engine, one at a time, at least one for each clause of our list of what other stacks shipped. Each failed a test,
with the seeded runs left out. Two more went into the driver: no source address, and a failed send that is fatal. They failed its three tests.
The test for constant time reads the source, since no timing could show a few nanoseconds. The refusals of segments and ECN come from a stand-in socket.

## The long run

libFuzzer with debug assertions, on 640 cores: 240 s, then fixes, then 385 s. That is 103 core-hours of measured CPU time, leaving out nine
machines' second part. A start in between was lost, because inputs that still failed had been put in the corpus.

| Target | Inputs | Edges covered |
| --- | --- | --- |
| `quic_server` | 33 million | 11,624 |
| `quic_client` | 26 million | 10,929 |
| `quic_endpoint` | 8 million | 6,398 |
| `quic_parsers` | 1,782 million | 1,155 |

The edges include rustls and the peer. The last two fixes came during the second part, so they have had only a replay of the 194 failing inputs.

Four of those passed the script's bound on memory by under 50 kB. The bound was a guess of 400 KiB, and the record of sent packets also grows with
the bytes held, so the script now allows for that.

## Charged afterwards

The record of sent packets was bounded, but the edge's budget did not see it until `Quic::memory` reported it. A hostile peer can take it to
about 400 KiB, and 1.5 bytes more for each that is unacknowledged.
