# F570: A tunnel in the handshake's last flight lost a first write

A phone sends its first write with its Finished. If a tunnel of over 10 s began just then, the write ended as unknown: `reset by peer`, or
`aborted by peer: APPLICATION_ERROR` where a stalled link delivered the edge's close late. It had not run.

**Cause.** The edge had heard only the hello, so the address might be forged, and such a handshake got 10 s.

**Fix.** It gets a minute while under a quarter of the worker's places for unproven handshakes are used. So a flood holds no more memory than before.

**Rejected.** Holding the write until the handshake is confirmed costs every first write a round trip. A close in a Handshake packet proves that nothing ran, but a tunnel loses that close.

**Test.** `tunnels::nor_does_a_tunnel`. It failed without the fix, at 12 s from 90 ms.
