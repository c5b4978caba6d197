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

## Traces

A trace is a capacity curve, like a constant rate, so it fits the same model: the link keeps one number, how much of
the curve is spent. A packet may span slots, and an idle link wastes them, as in Mahimahi.

The relay's threads get sockets from the kernel at random, so one phone's sockets land on different threads. Only the
decision (`Channel`) is shared between them, under a lock. Each thread keeps its own packets.

The floor is computed, not run: each class of requests crosses a lossless copy of the phone's link with the fewest bytes
possible. A floor taken from a real stack would move with that stack's faults.

## Generated links

Tests may not depend on outside files, and a controller tuned on six recordings needs fresh links to be judged on. Each
kind was fitted by eye to one recorded pair. Recorded / generated with seed 1, from rates in steps of 200 ms:

| Kind, recording | Way | Deviation of log rate | Its correlation after 1 s | Time in gaps over 50 ms, % | Over 300 ms, % |
| --- | --- | --- | --- | --- | --- |
| `steady`, ALCC CityDrive | down | 0.48 / 0.42 | 0.60 / 0.49 | 0.3 / 0.9 | 0.1 / 0.1 |
| `walking`, Verizon LTE | down | 0.93 / 0.87 | 0.57 / 0.54 | 6.7 / 3.9 | 1.0 / 0.8 |
| | up | 0.98 / 0.88 | 0.53 / 0.32 | 4.6 / 4.7 | 2.0 / 2.1 |
| `driving`, AT&T LTE 2016 | down | 1.39 / 1.36 | 0.42 / 0.31 | 17 / 11 | 5.9 / 7.3 |
| | up | 1.45 / 1.50 | 0.34 / 0.58 | 33 / 23 | 12 / 13 |
| `highway`, T-Mobile LTE | down | 1.46 / 1.31 | 0.27 / 0.33 | 34 / 21 | 5.8 / 4.0 |
| Orange highway | up | 1.72 / 1.72 | 0.93 / 0.71 | 13 / 13 | 4.0 / 6.2 |
| `subway`, New York 3G | down | 1.57 / 1.46 | 0.61 / 0.42 | 16 / 13 | 9.5 / 8.5 |
| | up | 1.14 / 1.07 | 0.60 / 0.63 | 49 / 34 | 11 / 9.2 |
| `weak`, Verizon EV-DO | down | 1.29 / 1.26 | 0.57 / 0.60 | 58 / 53 | 20 / 17 |

The generator draws the two directions apart, where a real tunnel cuts both.
