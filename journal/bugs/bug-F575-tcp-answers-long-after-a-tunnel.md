# F575: Over TCP a write could fail for a tunnel of 40 s

Between network namespaces, with UDP blocked, two of six writes ran and had no answer by their deadline, 33 s after the link's return. A third was answered at 28 s.
The simulated TCP has no back-off, so no test had shown it.

**Cause.** The edge's kernel doubles its wait after each retransmission.

**Fix.** The edge caps that wait at 5 s, with `TCP_RTO_MAX_MS`. The same writes were then answered within 4.7 s. A cap of 1 s would lie below the round trip of a radio with a full queue.
The kernel derives from the cap when to give up, so a socket now always has a time limit of its own.

**Limits.** It needs Linux 6.15. The client sets the same cap. On other kernels what a phone sends still waits (F577): an upload went on 14 to 28 s after the tunnel. A read or a payment is sent again on a new connection, and does not wait.

**Test.** `retransmissions::neither_end_waits_over_five_seconds_to_send_again` drops all packets of a real connection, and reads both kernels' waits after five timeouts.
