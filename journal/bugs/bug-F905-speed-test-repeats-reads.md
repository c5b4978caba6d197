# F905: The client repeated open reads as a speed test

The outside test of phones showed it. Beside a steady stream, a long poll lost its message to a copy whose answer was dropped.

**Cause.** A trickle over QUIC was compared with TCP by fetching the open reads again.

**Fix.** The edge answers a query for padding. The client tries that over QUIC first, which tells a paced backend from a policer, and then over TCP.

**Cost.** Up to 480 kB for a measurement, and 160 kB if QUIC is well. A policed download stays on QUIC if its server is no named edge, or is one of 0.4.0
or earlier. A path that passes no full packet is still left, with any server.

**Test.** `policing::a_read_that_its_backend_paces_runs_once_and_stays_on_quic`.
