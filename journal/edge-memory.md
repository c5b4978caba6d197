# The edge's memory

**Problem.** Resident size grew by 270 KiB for each phone and stayed there, against aims of 150 busy and 112 idle.
Figures here are KiB a phone, on `city` with 12 s of rush hour and 15 s of rest. docs/performance.md has the final ones.

## Measuring

An edge that is short of CPU holds requests longer, and one binary gave anything from 234 to 483 on a shared machine. So two
other methods did most of the work:

- **A replayed trace.** Every `malloc` and `free` of one run was recorded, and played back against any allocator in a second.
  Playing only one range of sizes shows which size class wastes the pages.
- **A slowed clock.** With every process's clock at a half or a third, 500 phones a worker fit on a few busy cores.

Owners came from jemalloc's heap profile. With 400 phones, at rest:

| Owner | Live | What it is |
| --- | --- | --- |
| noq | 62 | 34 is four `BTreeMap` nodes, each with 1 of 11 slots used (paths, and three packet spaces). 8 is a pool of stream state. |
| Header compression | 28 | The decoder's table 11, the encoder's history 5, its names, samples and scratch space |
| Backend connections | 21 | hyper's buffers and channels; see [backend-connections.md](backend-connections.md) |
| Parity tables | 21 | 8.5 MB a process |
| The session | 8 | noq's connection and ours, in one allocation |
| Scheduling, repair, HTTP/3 | 10 | |
| rustls | 4 | Keys, and the session that noq needs for key updates |

Unacknowledged bodies added 27 while busy, and about 45 at the peak.

## The allocator

One trace of 300 phones, without the parity tables. Live: 172 at the peak, 133 at rest.

| Allocator | Peak | At rest, purged |
| --- | --- | --- |
| mimalloc 3 | 200 | 182 |
| ... purging at once (2.4 times the page faults) | 194 | 180 |
| ... and each of six other options (retained pages, candidates, reclaiming, commit, collecting) | 193 to 199 | 179 to 183 |
| ... built with 16 KiB pages | 195 | 182 |
| jemalloc 5.3 | 187 | 154 |
| glibc, with `malloc_trim` | 171 | 150 |

No setting mattered. glibc took twice mimalloc's time for the trace, and jemalloc needs `make` to build. So mimalloc stays, and
the program changed to suit it. On a later trace of 500 phones, after the first of those changes, the three were at 163 / 123,
157 / 114 and 143 / 118.

mimalloc purges only while it allocates, so an edge now has a thread that collects once a second. I expected that each worker would have
to collect its own pages, but in the replay that gained nothing more. A purge delay of 0.2 s in place of 4 gained nothing either.

## Keeping survivors away from bodies

The loss was in the sizes from 2 to 6 KiB: 19 live at rest kept 40 resident. Tables that grew during a burst took their blocks
between tile bodies, and each kept a 64 KiB page.

| Design, in the replay with backend buffers left out | Peak | At rest |
| --- | --- | --- |
| As it was | 182 | 149 |
| Bodies rounded up to 4 KiB, so that they have classes of their own | 190 | 141 |
| Bodies rounded up to 8 KiB | 196 | 139 |
| **Whatever lasts grows in pieces of 640 bytes or less**, with the smaller encoder below (a new trace) | 175 | 126 |

Rounding pays at rest what it costs at the peak. Cutting 16 KiB reads into pieces of 4 to 10 KiB gained 2 and was left. An arena for each connection
was not built: one unacknowledged byte would keep a whole block, which the limit on a connection's memory would have to count.

## Less state

| Change | Measured |
| --- | --- |
| The encoder's history has 2 sets for each field of a list, where it had 64; a block's scratch space is not kept | History 5 to 1.7. The nine qifs totals are unchanged, and seven apps' means are within 0.4 bytes. |
| The compact table does not share its texts with decoded lists | An entry takes 56 bytes in place of 72, and about 50 reference counts go |
| Events are handed out after each packet, not after each batch | noq's pool, which never shrinks: 23 to 16 streams, 3 KiB |
| The schedule boxes its streams, and the sender frees its queues when idle | The schedule's table was 3 at rest, and 12 to 24 in a burst |

Header compression pays for this in time when its state is in the cache, as on a phone. In `bench/qpack`, compact blocks went from 0.89 of
ls-qpack's time to between 1.07 and 1.16, and standard ones from 0.61 to between 0.61 and 0.67. On an edge the state is cold, and there decoding now
touches no reference counts in the table and no longer sums the table's size for each request. That should be a gain, but was not measured on its own.

A standard block's literals share one allocation. The first version (9f7a2b0) decoded straight into a buffer sized for the worst case, which
30-bit Huffman codes could make six times what the list counts for. Now they are copied once more, into the exact size.

## Result

Resident size of the real edge, with two workers for 1,000 phones and the clock at a third:

| After | Busy | At rest | Interactive p99, ms |
| --- | --- | --- | --- |
| The parity code, small pieces, the collecting thread, and backend connections without buffers | 151 | 117 | 235 |
| Everything, on a new seed | 144 | 109 | 217 |

Both aims are met by a few KiB, and only while the workers keep up. Runs whose tile p99 rose to 9 s and more read 185 to 305 busy, and 131 to 223 at rest.

Under churn (`churn --phones 50 --seconds 900`: 200 phones at a time, and the connections of killed ones until they time out) the median was
96 MiB by minute 6, then 109, 112 and 113 by minutes 9, 12 and 15, with no failure in 975,000 requests. It levels off, but 30 minutes were not run.

## What is left

noq's four map nodes and its table of path statistics take about 26 KiB of pages for 4 KiB of data. Part of each node is never touched, so it is free only
while it lies on fresh pages. Under churn it lies on used ones, which can add 10. Only a change in noq removes either.

Dropping the encoder's learning on idle connections was not built. It would free small blocks among live ones, which returns no pages.

## The parity code

`reed-solomon-simd` took 15 ms and 8.5 MB on first use, on phones too. A block has at most 192 packets and 64 rows of parity, so each
64-byte column fits a code over GF(256). Time to encode packets of 1,408 bytes, in µs, with the tables in the cache / after 96 MB of other work:

| Packets + parity | `reed-solomon-simd` 3 | `reed-solomon-erasure` 6, matrix built beforehand | Ours |
| --- | --- | --- | --- |
| 40 + 5 | 24 / 151 | 107 / 128 | 34 / 43 |
| 100 + 12 | 106 / 383 | 729 / 849 | 159 / 187 |
| 192 + 24 | 184 / 721 | 2,801 / 2,996 | 502 / 701 |
| 192 + 64 | 271 / 943 | 7,985 / 8,492 | 1,394 / 1,540 |

`reed-solomon-erasure` also inverts a matrix for each new shape, 3.6 ms for 100 + 12. Ours is Lagrange interpolation in 90 lines of safe code, with 511 bytes of tables.
Decoding is the same step, where `reed-solomon-simd` took 534 / 1,067 µs for 100 + 12. It loses on large blocks and with a warm cache, but an edge's is cold.
A 440 kB burst takes 647 ms, against 643 before and 755 without parity. The frame is now specified without naming a library.
