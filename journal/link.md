# The link emulator and workloads in memory

## One model, no stored queue

The simulator, the fleet and the relay share one `Link`. Rates are known in advance, so a packet's departure, loss
and arrival are all decided when it is pushed, and a link needs one timer, not one for each stage. Fades are not
simulated either: a two-state chain has a closed form for the chance of loss after a gap, so an idle link costs nothing.

A two-state chain with a mean run of exactly one packet never loses two in a row, which would flatter any scheme that
sends a second copy. So a mean run of 1 stands for independent losses.

Rates count UDP payload only. A real link also charges 28 bytes or more of IP and UDP header a packet, so small
packets are somewhat cheaper here than in life, for every stack.

## The relay

tokio's timers tick in whole milliseconds, so the relay sleeps on a thread of its own. A server has to tell the
clients apart, and a socket for each would stop near 1,000 clients under the usual limit on open files. On Linux's
loopback the relay sends from one socket with a different 127.x.y.z source for each client.

With 5,000 clients, 10,000 echoes a second and a limit of 1,024 open files, it held 21 files and 17 MB. All 60,000
echoes came back. On a link of 120 ms the round trip was 120.32 ms at the median and 120.75 at p99.

## Workloads

Generated phones make each request when it is due, so they take no memory for a run's length. A file has to be read
whole, since its lines may come in any order. Each phone keeps a header once and its requests keep numbers: a process that
read 208,816 requests (369 MB) took 2.1 s and peaked at 93 MB.

The first built-in rush hour had tiles of 9,580 bytes on average where the reference workload has 7,736, from the same
distribution: most pans ask for the same few dozen tiles, so their luck sets the mean. The centre of the map was moved
to where the expected mean is 7,808.
