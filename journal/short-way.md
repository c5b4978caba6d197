# The short way of a read

**Problem.** A tile cost an edge 0.75 of what it cost nginx, and the aim is 0.45. The profile was flat: the code runs cold, since a worker sleeps about once a request.
A hit passed through a `Request` with six boxed extensions, a boxed future, a copy of the entry's `HeaderMap`, a copy of that into a list of fields, and the learning encoder.
A miss added a task, a channel, three timers, and a library that made strings of its `cache-control`. Each rule scanned the fields for itself, some four times.

## The design

- **One seam.** A worker gives each HTTP/3 request to a `Handler`, within the connection's visit. What is left to do is a future that lies in the worker's slab. A tower service is one such handler.
- **One form.** A request is a list of fields over every protocol, and so is a response. TCP converts at its door, and then calls the same functions. So there is no slow way to fall back to, and no guard that one way could skip.
- **One pass** marks six kinds of field. A mark decides nothing, and is set by the test that its rule uses. Most requests have none.
- **An entry keeps its head encoded.** A hit adds `age` and `cache-status`, and reads none of the stored fields.
- **A fetch is a record** that the asking request polls. It moves to a task only if that request leaves, or is given a slow body. A body that came with its head becomes the entry, and a longer one is read into its block.
- **A head goes plainly** before a body 16 times as long, with its never-indexed marks.

| Option | Why not |
| --- | --- |
| A second path for plain GETs, which hands all else to the tower service | It is what the first prototype did. Routes, limits and the log would exist twice, or the commonest routes would miss it |
| A hand-written state machine for the whole read | An `async` block in the slab is the same record, and no longer to poll |
| A timer wheel of the worker's own for fetches | All of tokio is 10 µs in 400, and its timers are a small part of that |

A seeded test sends 1,500 varied requests to three like edges, over HTTP/3, HTTP/2 and HTTP/1.1. It compares each answer and each forwarded request.

## What each change gave

Edges of one worker ran side by side on `city`, and swapped cores three times a second. Each had its own backend and phones, and no answer was wrong.
The machine was busy, and one program took from 305 to 450 µs an answer within the hour. So only the ratios in one run count, and 1% is noise. Each figure is one run, and the second without a cache is of the held-out apps.

| CPU saved, % | Whole trips with a cache | With none | Rush hour | Small requests alone |
| --- | --- | --- | --- | --- |
| All of it, with the call to a backend as a record | 9.4, 8.0 | 6.2, 5.9 | 7.4 | 3.1 |
| Plain heads, of that | 2.4 | | 2.5 | |

The waits of tiles and small requests moved by less than they do between two runs of one program. Plain heads add 0.2% to the link's bytes on trips, and 0.7% in rush hour.
The handler, the marks and the fetch landed together with the new call, and were not timed apart. Over TCP, hits and small reads cost what they did, within 10%.

**Wrong guess.** The prototype saved 16 to 18% without plain heads, and this saves about 6. It had no routes, limits, pools, deadlines, cache policy or memory account, which probably explains the difference.

| Not kept | CPU saved, % | Why |
| --- | --- | --- |
| Plain heads for every response | 8 on small requests alone | Their downlink grows by 8%, and would grow by more in a flood. It also saves 9 KiB an idle phone |
| [Prefetching the next packet's part of a body](studies/prefetched-bodies.patch) | 1.6, 0.8, 0.3 on trips, 0 in rush hour | Near the noise, and it has cost 2% on an idle machine |
| Prefetching the streams that a visit will touch, and a connection only once | 0 | |
| The program's code copied to huge pages | 3 to 4 on small requests | 24 MB a process, and unsafe code that remaps itself |
| A purge delay of 10 s | 0 | |

That patch's switches are the environment variables `K0` to `K3`. It applies to 3bc24d9b, as does the one below.

## Beside nginx

A plain build on that busy Intel Xeon, in three runs of `scale.py cpu --links city`, with 300 phones and an MTU of 1,500:

| Over nginx's CPU | Aim | Now | Before |
| --- | --- | --- | --- |
| Rush hour | 0.6 | 0.69, 0.68, 0.65 | 0.76, 0.71, 0.69 |
| Small requests alone | 0.7 | 0.98, 0.98, 0.97 | 0.99, 1.00, 0.99 |

Whole trips gave no ratio. In all three runs nginx overran its links: it sent 200 to 240 kB an answer, and four tiles in five were cancelled. That happened with 100 phones too, so the phones were probably not short of CPU. With packets of a real size, nginx cannot carry such trips at 8% loss.

## On an idle machine

Commit 40126245 ran beside 0.5.0 and nginx on a 32-core AMD EPYC, three times. No answer was wrong, and none failed. `pgo` is the profile-guided build, started with `MIMALLOC_ALLOW_THP=1`.
The five rows of trips are `scale.py cache --seconds 25`, all at once on separate cores, with `TRIPS` in `trips.py` changed for the held-out apps and the smaller tiles. The other three are `scale.py cpu --links city --clients larkwire`.

| µs an answer | `pgo` | Default | 0.5.0 | nginx |
| --- | --- | --- | --- | --- |
| Trips of `rides` on `clean`, with a cache | 293, 283, 296 | 347, 330, 346 | 376, 360, 372 | 885, 838, 932 |
| Held-out trips on `clean` | 327, 318, 326 | 373, 369, 376 | 409, 394, 410 | 951, 895, 932 |
| Trips of `rides` on `city`, with a cache | 362, 353, 364 | 400, 394, 407 | 433, 426, 439 | |
| Held-out trips on `city` | 418, 404, 423 | 455, 441, 462 | 485, 463, 482 | |
| Trips of `rides` on `city`, with a cache and `--tile-percent 15` | 235, 217, 225 | | | 433, 400, 430 |
| Rush hour | 136, 136, 140 | 159, 154, 163 | 168, 161, 169 | 299, 284, 302 |
| Its tiles | 117, 115, 122 | 127, 128, 137 | 139, 135, 147 | 297, 288, 303 |
| Its small requests | 342, 336, 358 | 413, 405, 431 | 422, 413, 447 | 509, 505, 542 |
| KiB for an idle phone, by `scale.py memory` | 49, 50, 50 | 43, 44, 43 | 45, 45, 46 | |

**Most of the fall from 0.94 of nginx is no gain of the edge's.** 0.5.0 is itself at 0.42 on `clean`, where the link now has an MTU. On trips the code saves 4 to 9%, and the build with huge pages 8 to 15% more.
nginx did not keep up on `clean` either. Its tiles took 3 to 5 s at the median, against 0.5 to 0.7, and 8 to 11% of requests were cancelled, against 2%. With the smaller tiles on `city` that was 18%, against 0.2%.

Over the three runs of each kind of trips, the median of small requests' p99 was within 3.3% of 0.5.0's, and that of tiles' waits within 1%. The worst single run had a small p99 5.7% above it.

## What is left

An answer on whole trips, with 48 kB sent, in a run where it took 405 µs:

| | µs |
| --- | --- |
| The kernel, with 5.6 sends and 0.6 sleeps | 97 |
| QUIC, of which parity is 9 | 100 |
| Copies 30, and sealing 26 | 56 |
| The driver, the worker and tokio | 50 |
| HTTP/3 and QPACK | 32 |
| Routes, the cache and the backend's client | 30 |
| Allocation, and the rest | 40 |

The roofline for a tile of 25 kB is 73 µs, so an answer is still at four to five times it. All that this entry rebuilt is in the sixth row, and removing it whole would save 7%.
No function above the kernel takes more than 3%, but for `memmove`. A small request takes 340 to 440 µs when it has a wake-up to itself, and about 40 over TCP in a tight loop.
So the cost follows the number of wake-ups and visits, and the layout of the code: the beat, the pacer's grid and the profile-guided build decide it.

## An idle phone

The aim is 32 KiB. With 666 phones on two workers it is 46, where it was 48. [A sampling allocator](studies/heap-blame.patch) blamed each resident page on the blocks that kept it, when the total was 49:

| KiB a phone | Live | Resident |
| --- | --- | --- |
| The session | 5.9 | 6.0 |
| The two packed header tables | 7.1 | 8.0 |
| Control streams and keys | 4.1 | 5.6 |
| Small lists that a burst had allocated | 0.5 | 5.8 |
| A worker's own tables, each alone in a page of 512 KiB that bodies had filled | 0.5 | 7.9 |
| The program's code | | 3 |
| Other small blocks, and their pages | about 3 | about 13 |

A resting connection now frees those small lists. That gave less than the 5 KiB that they were blamed for, probably since other blocks keep the same pages.
The worker's tables are a fixed 2.6 MB, so they count for less with more phones. Giving back the free blocks of their pages needs a walk of mimalloc's heap in unsafe code, and would split huge pages, so it was not built.
