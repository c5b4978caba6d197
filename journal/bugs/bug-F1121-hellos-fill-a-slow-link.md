# F1121: Where UDP was blocked, hellos filled a slow uplink (fixed in part)

The outside test of clients found it, as what was left of [F469](bug-F469-own-hellos-fill-a-slow-link.md). At 32 kbit/s a request took 6.6 s.

**Cause.** A dial sends its hello eight times in half a second, and TCP's dial waited behind them all.

**Fix.** A socket that has heard nothing sends no hello while the kernel still holds about two. That alone left 4.3 s, so from then on it sends one only when the last has left. The case now takes 2.9 s, and its control 0.4 s. It fails at 1.5 s more than curl takes.

**Test.** `evidence::no_hello_joins_those_that_have_yet_to_leave_the_device`.

**Cost.** One system call for each hello.

**Limits.** It takes Linux or Android, and a queue that the kernel sees. A queue in a modem or a router still fills: in the first half second nothing tells it from a lossy link, which needs the copies.
