# The edge's CPU and memory

**Problem.** The aim was half of nginx's CPU for each request. The first measurement was 200 µs against 121, on a busy machine. It
is now about level without loss and 1.5 times nginx with it, so the aim is missed. docs/performance.md has the figures.

The profile is flat. Without loss a request took about 220,000 instructions: a third sending packets, a fifth receiving and decoding,
a fifth in the proxy and hyper. The kernel is another 30% of the time, and its largest entry is waking the processes at the other end
of loopback. On `city` a request costs 8 packets out in 3.8 sends, and 3.6 packets in.

| Change | Measured | Kept |
| --- | --- | --- |
| Allocator: glibc, mimalloc, jemalloc, side by side on a busy machine | 200, 182, 173 µs; later on `city` 396, 347, 360 | mimalloc, which needs only a C compiler |
| mimalloc's huge pages on, off | 142.2, 143.2 µs; 293, 244 KiB a busy phone | off |
| Least time between a worker's wake-ups: 0, 1, 4 ms (0279e70 has the knob) | 153, 142, 132 µs, nginx 113 | 2 ms, with 100 connections or more |
| noq's `qlog` feature compiled in and unused | about 40,000 instructions a request on `city` | now a build feature |
| PADDING frames, which noq parses byte by byte | 73 frames a packet, 32,000 instructions a request in the parser alone | cut out before noq sees them |

Batching wake-ups was expected to be the large gain, and gave 7 to 14%.

**Memory.** heaptrack, 13 s after a rush hour, finds about 110 KB live for each phone: 58 in noq and 33 in header compression. A
process also has 8.5 MB of Reed-Solomon tables, and 39 KB for each pooled backend connection. Resident size stays at its peak. Purging
at once in mimalloc gave back 7%, and jemalloc's background thread 24%, so most of the rest is fragmentation: long-lived connection
state lies among the short-lived buffers of a burst.

**Not tried.** An arena for response buffers, writing HTTP/1.1 straight from the decoded list (the `HeaderMap` round trip is about
40,000 instructions), `sendmmsg` across connections, and longer pacing bursts.
