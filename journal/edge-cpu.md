# The edge's CPU

**Problem.** The aim is half of nginx's CPU for each request. The first measurement was 200 µs against 121, on a busy machine. The aim
is still missed, and docs/performance.md has the figures. This entry covers QUIC and what lies below it.
[proxy-cost.md](proxy-cost.md) covers the way to the backend.

## Where the time goes

The profile is flat. For small requests on `city` it is 30% kernel, 22% noq, 8% our part of QUIC, 5% the driver and 4% cryptography. No
function of ours has 2%. The kernel's largest entry, 9%, is waking the process at the other end of loopback.

The time seems to go on waiting for memory; the machine has no counters to prove it. Such a request is about 500,000 instructions and takes 600 µs outside the kernel. On this virtual
machine a dependent load took 21 ns within 1 MB, 195 ns within 4 MB and 354 ns within 64 MB, so a connection is cold whenever its
turn comes. The 300 hottest instructions have half of the samples outside the kernel, and those that we looked up are in the first
functions to touch one of a connection's objects. Most of those objects are private to noq.

What a request costs in packets and in visits to its connection, from a trace of one worker:

| Requests | Packets in | Packets out | Of those, bare ACKs | Visits |
| --- | --- | --- | --- | --- |
| Tiles, no loss | 0.5 | 5.6 | 0.1 | 0.4 |
| Tiles, `city` | 2.0 | 7.3 | 0.4 | 3.1 |
| Small, no loss | 3.5 | 2.7 | 1.0 | 5.3 |
| Small, `city` | 10.9 | 11.6 | 4.3 | 18.1 |
| Small, `city`, stock client | 3.5 | 6.9 | 0.9 | 10.9 |

The copies that give a small request its short tail are also why it costs more than at nginx. These counts, the shares of visits below and the
trials of early ACKs date from before the packets were cut: [repair.md](repair.md#fewer-packets-for-a-small-request) has what replaced them.

## What was tried

Variants ran at the same time, one worker each, and swapped cores three times a second: without that, equal variants differed by 8%.
The machine was busy. A switch within one binary repeats to about 3%, and two binaries compare less well. Figures are µs a request,
for small requests on `city` unless they say otherwise.

| Change | Without, with | Kept |
| --- | --- | --- |
| Allocator: glibc, mimalloc, jemalloc | 200, 182, 173 with no loss, all requests; later on `city` 396, 347, 360 | mimalloc, which needs only a C compiler |
| mimalloc, jemalloc, tcmalloc, for tiles with no loss | 126, 120, 117 | no, they need more to build |
| Huge pages | mimalloc 143, 142, and 244, 293 KiB a busy phone; jemalloc 412, 386 with no loss | no |
| noq's `qlog` feature compiled in and unused | about 40,000 instructions a request | now a build feature |
| PADDING frames, which noq parses byte by byte | 73 frames a packet, 32,000 instructions a request | cut out before noq sees them |
| Least time between wake-ups: 0, 1, 4 ms (0279e70 has the knob) | 153, 142, 132 with no loss, all requests | 2 ms |
| The same: 2, 4, 8 ms | 891, 790, 697; with no loss 391, 378, 342; median wait 149, 152, 158 ms | 2 ms |
| Sends gathered until the end of a turn | 821, 781, and later 1,039, 1,016; tiles 294, 291 | yes, in a crowd |
| One visit for a connection's packets, timers and sends | two binaries 853, 801; one binary 1,021, 1,016 | yes |
| Packets held for the connection's next timer, up to 1/16 of a round trip | 887, 845; p99 189, 218 ms | no |
| Timers at least 1/16 of a round trip apart, on top of that | 853, 861 | no |
| Prefetching a connection's two largest objects | from no gain to 7% in six runs, mostly 3 to 4% | later, with more (below) |
| One timetable of copies for the frames of a packet | 1,016, 974; simulated p99 190.2, 191.6 ms over six seeds | no |
| noq's ACK timer run early, so that the ACK rides on data | 986, 979; stock client with no loss 422, 403, and 3.7, 2.9 packets out | no |
| The same, and our client asks for one ACK in four packets | 986, 961, and 13.1, 10.2 packets out | not with the above |
| Fat LTO and one codegen unit | 980, 948; tiles with no loss 140, 133 | in the profile-guided build |
| The same, optimised for size | 980, 1,007; tiles with no loss 140, 156 | no |
| Fat LTO and profile-guided optimisation | 1,061, 909; all requests 403, 345; tiles with no loss 165, 140 | `scripts/build-profiled.sh` |

The two changes to the driver are at the edge of what this method can see. Switched together within one binary they gave 1% on small requests
and 3% on all requests. Between binaries, eight further runs ranged from 2% cheaper to 4% dearer. They stay because they never lost
with the binary held fixed.

Early ACKs failed three to five of the transport's and the promises' tests in each of three attempts, always among them the one in which small
messages pass large ones. The cause was not found, and the gain did not justify a longer search.

The profile-guided build is a script, since `cargo install` cannot run a training load. It builds twice, in 20 to 30 CPU-minutes.
Fat LTO alone is not the default: its serial link adds minutes to every build for 3 to 5%.

**Wrong guesses.** Batching wake-ups was expected to be the large gain, twice. Then visits were: holding packets took away a fifth of them,
and 5% of the time. Taking away 22% of the packets sent saved 3%. Our best explanation is that the cost follows the number of different
cache lines touched, and that visits close enough in time to merge had shared most of theirs anyway.

**Who is batched.** A worker first batched whenever it had 100 connections, so idle phones delayed the few that were busy. It now counts
those that were active. With a window of one second, 300 phones that fetched only tiles woke it over 0.3 times a request against 0.21,
as they are silent between bursts. The window is four seconds.

**The table of recent connection IDs** was suspected, since each packet writes to it. It is 0.02% of the instructions, and the function that
it is in has 0.12% of the time. It stays as it is.

## Waiting for memory

A second search ran on a Zen 5 machine that was busy with other work. There a dependent load took 190 ns within 4 MB, so the third-level cache was of no use,
and a line that was prefetched with a few hundred others took 6 ns. A request on `city` is about 300,000 instructions, and the 1,000 hottest have 70% of the samples outside the kernel.

Two or three edges ran at once on one workload, each with its own phones, and swapped cores three times a second. Like runs differ by about 3%.
Figures are the CPU saved, for all requests on `city` unless they say otherwise. A change had to save 4% alone, and 6% if it relied on another crate's private layout.

| Change | Edge | Phones | Kept |
| --- | --- | --- | --- |
| Prefetch the session, the sender and the ends of its lists (7f96729 has the switch, and fetches six small objects more) | 1.5 and 5%; small requests 5%; no loss 4 and 5%; 1 to 4% at saturation | 3 to 4%; less with no loss or at saturation | yes |
| On top of that, noq's maps and rustls's keys, found by the look of their pointers (bb77a04) | 4 and 6%; small requests 6%; no loss 0 and 7%; 2 to 5% at saturation | 1 to 7% | no: it needs assembly, and guesses at private layouts |
| Prefetch 10 lines behind every word that looks like a pointer (e45652e) | -3 and 3% | 0 to 2% | no: the 780 lines cost what they saved |
| Prefetch the next connection in line (0074759) | 0 | | no |
| A stack of freed blocks for each thread and size, so that the next block is warm (0e5e15a) | 2 to 4% | 2 to 5% | no |
| Blocks up to 4 KiB in an arena of their own, whose full stretches become huge pages (0e5e15a) | 3 to 5%, and 6% in one earlier run | | no |
| Both of those | 5 to 6% | | no: over 300 lines around an unsafe allocator |
| Huge pages for the whole heap (`MIMALLOC_ALLOW_THP=1`) | 6 and 10%, for 190 KiB a busy phone in place of 155 | | no |
| jemalloc, snmalloc (7f96729) | 0, -14% | -9, -32%, against mimalloc with huge pages | no |
| Huge pages for the code (0074759) | 0 | | no |
| One codegen unit, and `trace!` compiled out (0074759) | 1 to 5% | 2% | no: the build takes nearly three times as long |
| 4 ms between wake-ups (0074759) | small requests 4%, for 3 ms at the median | | no |
| The profile-guided build, trained on phones and backend too | 9 to 10% | 9 to 11% | in the script |

Prefetching of both kinds and both changes to the allocator together saved 15% of the edge and 9% of the phones (0e5e15a), at the same resident size.
That is the most that we found without a training load. It would not have reached the aim, and it put unsafe code in the core and under every allocation.

The profile-guided build cannot be the default. Its two builds took 16 minutes on six shared cores, most of it in one thread, and a stored profile fits only the code and the compiler that made it.

**Why a connection is visited**, in shares of visits, counted with 0074759's counters on the code of 0e5e15a:

| Requests | Packets came, and none left | Packets came, and some left | A timer alone, which sent | A timer alone, which did not | A request's task alone |
| --- | --- | --- | --- | --- | --- |
| All, `city` | 34% | 14% | 44% | 1% | 7% |
| Small, `city` | 38% | 10% | 42% | 1% | 8% |
| Small, no loss | 42% | 9% | 22% | 0 | 26% |

**Wrong guesses.** We expected timers that fire for nothing, and planned a timer wheel. They are 1% of visits. The visits that send nothing are for packets that came,
and holding those had already cost the tail too much. Prefetching was expected to save a fifth, but many of the waits are for objects of single streams, each known only from the one before.
The stacks of freed blocks at first made an idle phone 12 KiB larger, since one kept block holds its whole page. And `mi_realloc` fails on a block of another heap, which ended the first run of the arena alone.

**Not tried.** Another AES-GCM, since all cryptography is 3 to 4%, ring already uses VAES, and much of that time is waiting for the key. `sendmmsg` or io_uring, since the kernel's time is
in the packets and not in entering it: 17.1 of the 18.4% in `sendmsg` is under `udp_sendmsg`. An arena for each connection, which would let one
prefetch cover all of noq's objects, but needs an allocator of our own.

**Old and new in turn**, on a quiet machine, as a share of nginx's CPU with our client. Each is three runs. Only the lossy link shows a gain beyond the noise.

| Commit | All, no loss | Small, no loss | All, `city` | Small, `city` |
| --- | --- | --- | --- | --- |
| 9e525d2 | 0.94 to 1.06 | 1.05 to 1.14 | 1.22 to 1.28 | 1.25 to 1.36 |
| ac9b104 | 0.95 to 0.99 | 1.02 to 1.12 | 1.17 | 1.11 to 1.16 |

## The last tenth

A third search began at 0.84 of nginx on `city` and 0.62 without loss. Up to twelve variants ran at once on a quiet 32-core machine, one worker each on one workload,
and swapped cores three times a second. Like variants differ by about 1%. Figures are the CPU saved for all requests, over two or three runs.

What a request costs in system calls, counted by a preloaded library:

| | UDP sends | Of those, under 60 bytes | Datagrams in | Backend writes, reads | Wake-ups |
| --- | --- | --- | --- | --- | --- |
| No loss | 0.44 | 0.07 | 0.64 | 1, 1.1 | 0.06 |
| `city` | 2.43 | 0.56 | 2.66 | 1, 1.1 | 0.13 |

Half of the sends on `city` are the pacer's bursts. In the simulator the tiny packets are, for each request, 0.23 acknowledgements whose timer ran out, 0.17 that report a gap,
and 0.28 short copies and trailing PINGs. By source line, only the copy of a body into its packet and its encryption have over 1% of the time.

| Change | `city` | No loss | Kept |
| --- | --- | --- | --- |
| A worker keeps its 16 newest freed blocks of each size up to 4 KiB | 2% | 5 to 6% | yes |
| The same with 8 blocks; with 64, in a prototype | 2%; 2% | 3%; 4% | |
| No 32 KiB of parsed fields or 16 KiB of buffer in a request's stack frames, and parity's next column prefetched | 1 to 1.5% | 1 to 1.5% | yes |
| **Both together** | 138, 128 µs to 134, 124 | 80, 101 µs to 74, 94 | |
| Huge pages (`MIMALLOC_ALLOW_THP=1`), on top of that | 5 to 6% | 5 to 6% | as a switch |
| Huge pages only for stretches that are 85% resident, by `MADV_COLLAPSE` each second | 1 to 2% | 2% | no: more unsafe code, for a third of that |
| `sendmmsg` for each flush, by a preloaded library | 1% | | no: it would replace `noq-udp`'s sends and their fallbacks |
| Prefetch the data that the pacer is about to release | 0 | 0 to 1% | no |
| Prefetch the streams that an ACK names, and the control streams | -1 to 0% | -1 to 1% | no |
| Short chunks inline in the send buffer, with parity's prefetch | 0 to 1% | 0.5% | only the prefetch |
| Fat LTO with one codegen unit | -1% | 0 | no |
| The edge holds its acknowledgements 60 ms, not 25 | 0 | | no |
| Phones acknowledge every 16th packet; report a gap after 8; both | 1%; 0; 1% | | no: tile p99 rose by up to 3% |

With 7,500 phones on 10 workers the cache changes nothing that shows: 8.2 to 8.5 cores without it, and 8.2 to 8.4 with it.

**The cache of blocks** lost twice before, for its unsafe code and because each kept block holds its page. The worker now empties it every second and then has mimalloc
collect on its own thread, which the sweeper's thread could not do for it. An idle phone went from 48 KiB to 46, and a busy one from 85 to 86. The unsafe code is one file of the command, and the libraries have none.

**Huge pages are off in the program, and on in the package's unit.** On whole trips with a cache of 256 MiB, side by side, they saved 4.7, 4.6 and 4.0%, and took 347, 362 and 345 MB against 308 to 310. With 2,000 phones on 6 workers a phone takes 99 KiB busy and 55 idle with them, against 86 and 46, and a lone worker takes 12 MB more. With 7,500 phones
on 10 workers one noisy pair of runs showed no gain.

**Memory is not the allocator's to give.** An idle phone holds 33 KiB of live blocks: 4.6 for the session, 3.5 for keys, about 2 for control streams, and most of the rest in sizes that fit QPACK's tables. mimalloc's
purge delay, retained pages, candidates and reclaiming each moved the resident size by less than the runs differ.

**Wrong guesses.** Lines that wait for memory were expected to yield to prefetching, as they had before. They did not, and the samples moved to the prefetch itself. Since huge pages
do help, our best explanation is that the wait is for the page walk, which is nested in a virtual machine. Fewer acknowledgements were expected to save 4%.

**Not built.** io_uring can save only what `sendmmsg` does and the like for the backend's calls. Locks, decoding into the backend's bytes and pooled response blocks are each under 2% by
source line, and the last two are mostly allocations that the cache now serves. Longer bursts from the pacer would save the most, and would make rides wait behind them.

**Scaling was the benchmark.** Eight workers answered 89,104 a second and eight separate edges 100,157, but each of those had a backend and phones of its own, and woke only their few threads.
Behind one fleet and one backend, as the workers are, the eight edges answered 86,536. `scaling` now runs both.
