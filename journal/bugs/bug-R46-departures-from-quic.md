# R46: The engine departs from some of QUIC's rules

It is entry 46 of [the recorded bugs](../recorded-bugs.md), from [the table of conformance](../../crates/quic/conformance.md). It moves despite `disable_active_migration`, its path challenges do not back off, and its probe timeout stops doubling.

**Cause.** Each was chosen so that a phone on a lossy link keeps its connection. [The protocol](../../docs/reference/protocol.md#limits-and-departures-from-the-rfcs) lists them all, with the reasons.

**Fix.** A client whose server forbids migration ends the connection on a new network, and dials anew. Probes and challenges back off as the RFCs
say, up to 60 s, unless the peer is Larkwire with repair on, which it shows by asking for timestamps.

**Cost.** A third-party client that only waits through an outage hears from the edge up to the outage's length later, as with any other server.
One that sends anything is answered at once, as before.

**Test.** The three tests of `departures`, which were expected to fail until then.
