# What whole trips cost an edge

Superseded by [long-bursts.md](long-bursts.md) for the trains, [idle-connections.md](idle-connections.md) for memory, and [cost-of-waking.md](cost-of-waking.md) for the figures.

**Problem.** On whole trips over `city`, with tiles of 50 kB, the edge took 1.1 to 1.4 of nginx's CPU. The aims were 0.65, half of a caching nginx's, 3,000 phones a core
and 24 KiB for an idle phone. All are missed. The default build gained 8 to 13%, the profile-guided one 15%, and an idle phone grew.

**Method.** Variants ran at once, one worker and 300 phones each, and swapped cores three times a second. Equal variants differed by up to 4%. Every answer was checked.

## Profile and roofline

05f4e39 on a busy machine, under `perf`: 624 µs an answer, beside nginx's 530. In the simulator an answer is 9.1 sends and 7.1 datagrams in.

| Stage | % |
| --- | --- |
| Kernel: UDP sends, of which over half is delivery over loopback | 20 |
| Kernel: the backend's write and reads | 9 |
| Sleeping, waking and UDP receives | 9 |
| Building packets, with 2.6 of cryptography | 16 |
| Reading packets, with 5.3 for acknowledgements and 5.8 for HTTP/3's events and blocked writers | 16 |
| Requests' futures, with 2.2 for coding response heads | 13 |
| The ledger's thread | 2 |

The kernel (38%), cryptography, one copy and the ledger are about 47%, or 0.55 of nginx. So 0.65 needs fewer sends and wake-ups, or the rest five times as fast.
The hottest source lines are first touches of a connection's objects, at about 0.5% each. Handshakes do not show. For small requests alone the kernel is 43%, or 0.45 of HAProxy.

## Each change by itself

Three runs on an idle 32-core machine. The base had the first five rows, with trains of 20 ms after 256 KiB: 314, 323 and 324 µs, beside 390, 416 and 417 before, and nginx's 347, 366 and 362.
Those five rows give what taking the change out adds. [The switches](studies/whole-trip-switches.patch) are environment variables.

| Change | CPU, % | Price | Kept |
| --- | --- | --- | --- |
| Trains of 20 ms in long runs | 10, 12, 12 | below | at 15 ms, in fewer places, not timed alone |
| A send buffer of 4 MiB, not 1 | 4, 7, 7 | none in small p99; tile p50 falls 3% | yes |
| Backend reads of 64 KiB, not 16 | 1, 3, 1 | about 1.4 MB resident a worker | yes: a tile makes 50 allocations, not 67 |
| [Large responses' heads without the table](studies/heads-without-table.patch) | 0, 2, 0 | bytes | no |
| [Huge pages while busy](studies/huge-pages-while-busy.patch) | 0, 2, 3; 7 on a busy machine | memory | no |
| One acknowledgement in 16 packets | saves 1, 2, 0 | tile p50 1% | no |
| Prefetching bodies, and more of the sent packets | costs 2, 2, 0 | | no |
| Non-temporal prefetches, and flushing at 16 KiB | costs 2, 4, 3 | | no |
| Waking every 4 ms, not 2 | saves 11, 10, 8 | 5 ms on every small request | no |
| The profile-guided build, in one later run | saves 8; 12 for small requests | two builds | yes |

## Long trains

In the simulator, on `city`:

| Train, ms | 7.5 | 15 | 20 | 30 |
| --- | --- | --- | --- | --- |
| Sends a request on whole trips | 9.1 | 5.6 | 4.7 | 5.4 |
| Small p99 in rush hour, ms | 182 | 183 | 190 | 200 |

Letting a part of a train leave with an acknowledgement's visit added sends, and was dropped.

- 15 ms everywhere (530a104a) moved small p99 by -10 to +3% on six other links. But it dropped 5.9% in a 10 ms buffer, left Cubic 23% of a link, and broke the tests of isolation.
- 20 ms after 256 KiB (8bae7fa4) dropped 9% once the rate fell tenfold, and still broke isolation.
- The last rule (f7c2e51b) was 15 ms after 384 KiB, on a link that has settled. Of seven settings tried against the unchanged tests, two passed. With 256 KiB a policer with a 200 kB bucket dropped 6.7%.
  That test's bursts are 320 kB, so it does not exercise long trains. The tests with endless downloads do.

**Long trains were taken out again.** The threshold passed the policer's test by lying just beyond its bursts, so a larger bucket would likely meet the same drops, and that rule's gain was never timed alone.
The figures under "Result" were measured with it, so today's code may take up to a tenth more. A next try should first give that test bursts of several sizes.

## The request's head

The edge spelt a head out as HTTP/1.1 text at once, and five places parsed that again. It now takes over the decoder's list and cleans it in place, and only a backend's connection spells it.
Payments and h2 still get a map made from the list. Small requests cost the same as before. A hit has no ready head, since skipping the whole encoder gained nothing that showed.

A small read makes 47 allocations, a tile 50, a hit 48, a write 72 and a payment 240. `crates/edge/tests/costs` bounds them.

## Result

With early data and second paths in the same build. Two of three runs of the first three rows were cut off by an 80 s limit while some fleet still waited for answers, so those are of one run.

| | 05f4e39 | Default build | Profile-guided | Peer |
| --- | --- | --- | --- | --- |
| µs an answer, no cache | 438 | 404 | 371 | nginx 373 |
| With 256 MiB of cache, and 47% of tiles as hits | | 402 | 377 | nginx 392 |
| Small requests alone | 347 | 353 | 309 | HAProxy 413 |
| Phones a core, on four workers | | | 1,739, 2,005, 1,869 | |
| KiB for an idle phone, 333 phones a worker | 50 | 57, 56, 57 | | |

On four cores of a shared machine the default build then took 0.90 and 0.87 of 05f4e39's CPU, 1.29 of nginx's, and 1.10 and 1.18 of a caching nginx's.
One more run beside nginx was cut off. Runs without nginx ended on time.

An idle phone holds 26 KiB of live blocks: 7 for the decoder's table, 5 for the session, 4 for the encoder, 3 for keys and 2.5 for control streams. The rest is partly used pages and each worker's own memory.
24 KiB resident would take packing an idle connection into one block, which was not built.

**Wrong guesses.** We expected the cache to save a sixth, and it saves nothing at this share of hits. Why was not profiled: a miss has one more copy and a task, and fills new pages.
We expected huge pages to be the cheap gain, from a run beside compilers.
