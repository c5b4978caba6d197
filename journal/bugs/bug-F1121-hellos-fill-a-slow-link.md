# F1121: Where UDP was blocked, hellos filled a slow uplink

The outside test of clients found it, as what was left of [F469](bug-F469-own-hellos-fill-a-slow-link.md). At 32 kbit/s, where a hello takes 0.31 s, a request took 6.6 s and curl 0.4.

**First cause.** A dial sends its hello eight times in half a second, and TCP's dial waited behind them all. A socket that has heard nothing now sends no hello while the kernel still holds about two, and from then on only when the last has left. That left 3.0 s.

**Second cause.** We had taken the rest for the same dial's. A capture showed a second one: the try at returning to QUIC began as TCP connected, when the requests still counted as waiting. So it was hurried, and put four hellos ahead of the very request that TCP was dialled for.

| Change | Answer after, s |
| --- | --- |
| Before | 3.0 |
| Only a dial's first four hellos may queue behind each other, and the try at QUIC is leisurely | 1.74 |
| That try's blind dial also waits 400 ms, which is QUIC's own head start. An edge that answers a probe is dialled sooner | 1.42 |

**Tests.** `evidence::no_hello_joins_those_that_have_yet_to_leave_the_device`, and `navigator::tests::no_hello_leaves_ahead_of_the_requests_that_a_new_tcp_link_was_dialled_for`.

**Limits.** The first four hellos still come before TCP's dial, and a fifth during it. So the case, which allowed 1.5 s more than curl takes, passed narrowly. Holding later ones back takes Linux or Android, and a queue that the kernel sees.
