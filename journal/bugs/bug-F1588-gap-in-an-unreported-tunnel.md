# F1588: Over TCP, a moment's signal in a tunnel ends a write (open)

The undoing in [F1253](bug-F1253-gap-in-a-tunnel-ended-a-tcp-write.md) left it, and 0.4.0 has it too.

**Cause.** A dial gets through the gap, while the old connection's kernel has backed off. By our reading, the idle new link then counts as answering, and the old one is given up after 10 s.

**Tried.** A tunnel of 45 s in virtual time, with one gap at each second from 3 to 24. A gap of 0.6 to 2 s ended the write if it began by 17 s. With a read open too, only one of 2 s did.
None did while the simulated TCP resent every 50 ms, so the test now holds the old connection back. No fix was built.

**Test.** Expected to fail: `changing_links::a_write_over_tcp_outlasts_a_tunnel_with_a_moments_signal`.
