# The edge's data path

**Problem.** The aim is half of nginx's CPU for each request. At 00a40c0 it was 1.0 to 1.5 times, and tuning had found nothing over 15%
([edge-cpu.md](edge-cpu.md)). With the new QUIC engine and this path it is 0.64 to 0.85 with our client, so the aim is still missed.
docs/performance.md has the figures.

**Method.** Variants ran at the same time on a quiet 8-core virtual machine, one worker each, and swapped cores three times a second. Like variants
differ by about 2%. Stages come from `bench/scale/stages.py`. Figures are for all requests, from 600 phones with no loss or 300 on `city`.

## Where the time goes

In percent of the edge. The old profile is from a busier machine, so the totals compare only through nginx's.

| Stage | 00a40c0, no loss | Now | 00a40c0, `city` | Now |
| --- | --- | --- | --- | --- |
| Kernel: the write to the backend | 11 | 16 | 6 | 12 |
| Kernel: UDP sends | 7 | 12 | 12 | 19 |
| Kernel: the rest | 9 | 11 | 7 | 12 |
| The ledger's thread | 5 | 6 | 3 | 5 |
| Cryptography and copies | 8 | 9 | 8 | 9 |
| QUIC | 19 | 8 | 29 | 14 |
| QPACK and HTTP/3 | 9 | 15 | 7 | 10 |
| Server, driver, tokio and proxy | 14 | 17 | 11 | 15 |
| Allocator and the rest | 19 | 6 | 18 | 6 |
| µs a request, beside nginx's | 172, 111 | 87, 112 | 324, 211 | 147, 185 |

**The roofline.** The first five rows are work that any edge with a ledger does on this machine: 54% and 57%, or 0.42 and 0.45 of nginx. Half of
nginx so leaves about 9 µs for QUIC, QPACK, HTTP/3 and the proxy together, which take 40 and 65. They are about 80,000 instructions, and wait mostly for memory.
No function has 3%. A tenth of the whole is the kernel waking the backend and the phones over loopback, which a network card would not charge for.

Small requests are a sixth of the count and two fifths of the time. On `city` one is 9.7 packets out and about as many in, nearly all
of them copies and their acknowledgements. That is what its short tail costs.

## What was built

- **A request is a future in the worker's slab**, not a task. Its head is decoded and the service is called while both are in the cache. All backend writes of a
  turn then follow each other, and so do all UDP sends, so the other end of loopback is woken once.
- **Packets are decrypted where the kernel put them**, and all connections build theirs in one buffer for each thread.
- **A timer that moves later costs one store.** The heap is put right only when the old entry comes to the top.
- **The request queue is a plain structure that the worker drains.** It had semaphores, a task, and a timer for each request that waited.

These landed together with the engine, and were not timed apart on a quiet machine. A request makes 48 allocations, down from 82.

| Tried after that | Gain | Kept |
| --- | --- | --- |
| Prefetch a connection's own fields | 2% on `city` | yes |
| And its keys, its sent packets and its streams | 4 to 6% more on `city`; 0 to 5% with no loss; none for small requests | yes |
| Touch a block's table entries before decoding them | none | no |
| One codegen unit for the five crates on the path | 2 to 5% | yes |
| Stacks of freed blocks in front of mimalloc, linked or as arrays | 2 to 6% | no: unsafe code under every allocation, and an idle phone went from 53 KiB to 64 or 86 |
| Huge pages | 6% | no: 14 MB a worker |
| Check names and values in overlapping vectors | a third more instructions | no |
| Least time between wake-ups on `city`: 0, 2, 10 ms | 180, 162, 131 µs, for an interactive p99 of 208, 219, 261 ms | 2 ms, as before |
| The same with no loss: 0, 2, 8 ms | 106, 95, 90 µs | |

The wake-up interval is the only knob that comes near the aim, and it spends the number that the product exists for. Copies leave late too, so the
p99 rises by about five times the interval.

## What was not built

| Idea | Why not |
| --- | --- |
| A hand-written state machine for plain requests, on its own epoll | Retries, hedges and ejection would exist twice. All of tokio is under 2%. |
| No lock on a connection | A `Body` must be `Send` for tower services. The lock is never contended, and its line is needed anyway. |
| Decode a block straight into the backend's bytes | Reference counts, the list and its copy are about 3%, and it needs a second decoder interface. |
| Read responses into pooled blocks | A 200-byte answer that is not acknowledged would keep its whole block. One copy into memory of the exact size costs the same first touch. |
| `sendmmsg` | It [saves 1%](edge-cpu.md#the-last-tenth). Nine tenths of a send is under `udp_sendmsg`. No maintained safe wrapper gives each message its own segment size. |

## Overload

**A cold start shed tiles.** 1,875 phones for each worker bring about three seconds of work within two. Shedding began after 500 ms, and 13% failed.
Sitting a peak out until the expected wait was 4 s changed nothing: handshakes go first, so the first requests to leave the queue gave a pace many times too slow.
A peak is now sat out for 5 s, or until 40,000 requests wait.

**Turns were too long.** With a full socket a turn took 4,096 datagrams, and meanwhile saw no backend's answer. Rides' p99 at twice the peak was 1,250 ms on 8 cores.
A turn now takes 256, and the queue is told how many have come since the socket was last empty.

**Workers shared cache lines.** Their budgets, routes and pools were allocated one after another, and are written for every request. They are now aligned, but that did not close the gap:
eight workers over eight edges was 0.81 before, and 0.74 and 0.91 after. One guess, not tested, is the benchmark itself, where each worker wakes all 24 of the phones' threads and a separate edge only its own three.

**Wrong guesses.** We expected tasks and locks to be the cost above QUIC, and they were about 3%. We expected a 5 ms interval to add 5 ms to the p99, and it added 25.
A stalled response seemed to keep its chunk through a short tail. It was the piece read with its head, which waited uncounted.
