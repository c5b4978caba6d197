# Many phones on one machine

**Problem.** One edge should carry 7,500 busy phones on `city`, 65,000 requests a second, with an interactive p99 within 1.25 times that of 100.
The only large machine has 32 virtual CPUs, and phones and backend run on it too. 11% of requests failed. The aim is still missed: the
machine now carries 6,000. Every figure here is one run, unless it says otherwise.

## The machine

| AES-GCM processes at once | 1 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| GB/s each | 3.64 | 3.57 | 3.22 | 2.41 |

It shows 32 cores of one thread, but behaves like hyperthreads, with pairs that the guest cannot see. In some runs its CPUs also waited for
the host's, for up to 130 s in a run of 142 s. On a machine of the same kind, a load that misses the caches took 655 ns in 256 MB of small pages and
301 ns in huge ones. A phone's state is cold at nearly every visit, so the profile is flat and most of it is first touches.

## The phones

At first a request on `city` cost a phone 309 to 483 µs, an edge 303 to 387 and the backend 60 to 75. Of a phone's time, about half was QUIC and repair, 14%
sockets and the link, 12% sending a request (half of that header compression), 6% reading a body, and 6% making requests and checking answers.

Pairs below ran side by side with about 230 phones on a busy machine, where like runs differ by a tenth.

| Change | A phone's µs a request, before and after | Kept |
| --- | --- | --- |
| No copy of the head for each attempt, rare branches boxed, header names shared, one comparison for a chunk of body | 465, 436 | yes |
| Two sockets for a thread, not one for each phone | 430, 435 | for large runs, where it spares ports and files |
| Huge pages | 395, 373. With 4,000 phones on a quiet machine, 12.8 and 12.3 cores | for phones and backend |
| Never giving pages back | 389, 453, within that run's noise | yes, on the profile's evidence alone (0.6% in clearing pages) |
| Holding a phone's packets for 8 ms, to take them in one visit | 420, 410 and 427, 389, for 15 to 21 ms more at p99 | no |
| Holding them for 4 ms | 393, 403 | no |
| No read lock shared by all threads for each packet | not measured | yes |

We had guessed that batching was why a saturated thread is cheaper, 230 µs against 376 with time to spare. Holding packets should then have
gained a third. Driving the state machine without the client library would save about a third by the profile. It was not built, since the run
would no longer test the client that phones have.

The backend spent a fifth of its time parking and waking threads that steal work. With a runtime for each, it took 2.0 to 2.3 cores for 7,500 phones, against 2.3 to 2.6.

## The runs

Cores are edge / phones / backend. 100 phones had an interactive p99 of 203 ms, so the limit is 254.

| Commit | Phones | Workers, threads | Edge | Failed | Interactive p50 / p99, ms | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 9fa973f | 4,000 | 16, 16 | | 0 | 147 / 273 | 9.6 / 12.8 / 1.4 |
| 9fa973f | 7,500 | 16, 16 | huge pages | 3.9% | 321 / 1,036 | 14.3 / 14.7 / 2.6 |
| 319dd9d | 5,000 | 14, 15 | | 0 | 149 / 210 | 11.4 / 12.9 / 1.9 |
| 319dd9d | 7,500 | 14, 15 | | 11.8% | 269 / 915 | 13.8 / 14.8 / 2.3 |
| 319dd9d | 7,500 | 14, 15 | pinned, huge pages | 2.1% | 246 / 677 | 13.7 / 14.8 / 2.3 |
| 5155549 | 7,500 | 13, 17 | | 21% | 233 / 983 | 11.7 / 15.2 / 1.9 |
| 5155549 | 7,500 | 13, 17 | pinned | 12.4% | 233 / 925 | 12.7 / 15.8 / 2.0 |
| 5155549 | 7,500 | 13, 17 | pinned, huge pages | 7.6% | 249 / 909 | 12.8 / 16.1 / 2.2 |
| 41a7d55 | 6,000 | 14, 16 | pinned | 0 | 152 / 229 | 11.8 / 14.1 / 1.8 |
| 41a7d55 | 7,500 | 14, 16 | pinned | 7.6% | 272 / 1,071 | 13.4 / 14.7 / 2.4 |
| 41a7d55 | 7,500 | 15, 15 | pinned | 1.4% | 269 / 772 | 14.5 / 14.0 / 2.3 |
| b5e2ff7 | 7,500 | 15, 15 | pinned | 4.4% | 319 / 1,271 | 14.3 / 14.0 / 2.3 |
| b5e2ff7 | 7,500 | 13, 17 | pinned | 4.6% | 230 / 757 | 12.8 / 16.2 / 2.0 |
| b5e2ff7 | 7,500 | 15, 15 | pinned, huge pages | 0 | 245 / 754 | 14.2 / 14.1 / 2.3 |
| b5e2ff7 | 30,000 at a quarter | 15, 15 | pinned | 15% | 678 / 2,365 | 14.2 / 13.8 / 2.1 |
| 1d58c09, median of 3 | 6,000 | 15, 15 | pinned | 0 | 157 / 229 | 12.6 / 14.1 / 1.9 |
| 1d58c09, median of 3 | 7,500 | 15, 15 | pinned | 0.3% | 228 / 506 | 14.5 / 14.6 / 2.1 |
| 1d58c09, median of 3 | 30,000 at a quarter | 15, 15 | pinned | 6.6% | 386 / 1,179 | 14.8 / 14.5 / 2.1 |

With 7,500 phones edge and phones are both out of CPU, and nothing else gave way: the edge's sockets dropped no packet in any run. Under 1% of interactive requests failed, so
the failures are nearly all tiles. The edge alone would need about 16 busy cores of this kind (extrapolated from 6,000).

## Tiles that took seconds

Near saturation a few tiles took seconds although none was shed: at 1d58c09 their p99 was 0.9 s with 6,000 phones, and 9.4 s or more with 7,500.
One worker shows it too. With 452 phones on a busy machine it answered 2,814 of 3,929 a second, shed nothing, and grew to 189 MiB.

**The cause was the pacer.** It let 7.5 ms of the link go at each visit, and a saturated worker visits a connection once in a turn of 20 ms or more. So
a connection sent at a fraction of its rate. Its acknowledgements lay in the socket meanwhile, which looked like a queue, so the controller took that fraction
for the link's rate, and the next burst was smaller still. The rate outlives a pan. Tiles then waited in the connection's backlog, behind what seemed
a full link, so the worker's queue saw no overload, and those that waited 20 s were rejected. Smaller bursts also cost more CPU, which kept the worker saturated.

In virtual time, with an edge that runs only once in each turn, this is the p99 of 72 pans on `city` (`lab/tests/transport/busy.rs` has the like):

| Turn, ms | 0 | 10 | 20 | 40 | 80 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.58 s | 2.5 | 5.8 | 56 | never |
| A late burst makes up for the lost time | 0.58 | 0.62 | 0.65 | 0.66 | 0.97 |
| **And the lateness counts as jitter** (dd569fe) | 0.58 | 0.59 | 0.65 | 0.73 | 1.00 |

The pacer measures its own lateness, so a slow phone gains too, and a timer that is on time changes nothing. We had expected the round-trip samples to be
the larger part. The last row gains only when the phone's delay varies as well (1.40 against 1.51 s). So kernel timestamps, which could at best do the same, were not built.

On sockets, two edges on one core at once with about 265 phones each had a tile p99 of 4.8 s before and 1.1 s after, for 1,972 and 2,320 answers a second.

**What is left.** At turns of 80 ms one phone in ten has a p99 of 1.1 to 1.6 s, which a trace put down to the loss test taking the radio's loss for congestion.
A delay elsewhere that wanders by 150 ms, as that of a saturated thread of phones does, still gives a p99 of 3.8 s. Restoring 60% of the peak rate after each pause gave 2.1 s,
and so did a floor of a third of the peak. Neither was committed or tried against other flows: both would be wrong on a link that has really slowed.

## From 1 to 8 workers

A fixed offered rate measures either that rate or the overload. So the load now rises past the peak, the phones count right answers by the second, and
the peak is the best 3 s. Each worker has a CPU to itself, and three more for its phones and backend. Eight workers so fill the machine, where each
CPU can be a third slower, while one worker has it nearly alone. As a control, eight separate edges of one worker run at once. They share only the machine.

| Commit | 1 worker | 2 | 4 | 8 | 8 edges of 1 |
| --- | --- | --- | --- | --- | --- |
| 319dd9d | 9,237 | 19,805 | 35,088 | 49,643, 5.4 times | over 58,743, 6.4 times |
| 5155549 | 8,532 | | | 50,768, 6.0 times | 44,870, 5.3 times |
| b5e2ff7 | 10,582 | 17,082 | 29,118 | over 72,443, 6.8 times | over 65,543, 6.2 times |
| 1d58c09 | 10,896 | | | 56,022, 5.1 times | 63,360, 5.8 times |
| 1d58c09 | 11,557 | | | 52,195, 4.5 times | 57,635, 5.0 times |
| 1d58c09 | 12,780 | | | 57,649, 4.5 times | 57,550, 4.5 times |

"Over" means that the load ended less than a tenth above that figure. In the first two runs the backend had two threads for all eight workers, which
50,000 requests a second nearly fill, and in the first the load began at the peak. The third run met the aim of 6.5 times, and the three after it did not
repeat that. In those, eight workers served 88 to 100% of what eight processes did, so most of the gap is the machine's, and up to an eighth may be ours.

The one shared thing that we found was the table of open files, whose growth stalled every worker ([overload.md](overload.md)).

**On the whole machine**, 9e525d2 and ac9b104 in turn with 7,500 phones:

| Commit | Failed, of about 960,000 | Interactive p99, ms | Tile p99, ms | The edge's cores |
| --- | --- | --- | --- | --- |
| 9e525d2 | 23,800; 479; 32,944 | 1,966; 403; 1,620 | never; 6,685; never | 14.6; 14.5; 14.6 |
| ac9b104 | 0; 0; 0 | 401; 354; 443 | 1,193; 1,097; 1,287 | 13.9; 13.3; 13.7 |

The phones take 14.4 of their 15 cores, and the edge now has more to spare than they do. So this machine can no longer show whether the rest of the wait is the edge's.
