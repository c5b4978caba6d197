# How many requests may wait at a backend

**Problem.** A worker let 1,024 requests wait at a backend, and bulk reads got 768 of those places. An origin that takes 1 s for a tile then serves 768 a second, however idle it is. With 450 phones asking for 3,200 a second, most tiles failed while the edge was half idle. Of 5,000 long polls, 1,024 were held, and other reads of that route failed. And a refusal was renamed `edge_busy` whenever the worker had been 90% busy, which sent phones to other edges with the same origin.

The limit is worth keeping. At a backend that is stuck, a request that is refused has provably not run, and one that is sent ends in doubt.

**Choice.** The places bound a backend's *queue*, and not its work in progress. Writes and payments always keep theirs. A read gives its place up on either of two kinds of evidence (`backend/headroom.rs`):

1. *It has been overtaken.* A request that was sent later has been served, so this one is in no first-come queue. That needs no tuning, and one timestamp for each backend. While 256 places are taken, the monitor sends a probe every 100 ms whose only use is to overtake. It cannot change the backend's health.
2. *Reads of its class are no slower than when there were few.* Each such answer adds three reads of room, as in TCP's slow start. Once they take 1.5 times as long, or fail, the room moves by a quarter of a read for each answer, and being overtaken no longer counts for bulk reads.

A stated `max_waiting` is still a hard limit, as 0.5.0's manual says. The renaming is gone with the code that measured the worker's strain.

| Option | Why not |
| --- | --- |
| A larger constant | It gives a stuck backend as many more payments, and the next origin is slower. |
| Throughput times latency | Nothing is known until the first answer, a second late, and long polls have no usual latency. |
| A baseline that is the least latency of a recent window | Under a real overload it follows the queue upwards, with no bound. |
| The least recent latency as the sign of a queue, as in CoDel | A probe or a small request that skips the database hides a queue of tiles. |
| Overtaking alone | The same, and nothing overtakes at an origin that is equally slow for everything. |
| Latency alone | Long polls give no answers to measure. By arithmetic, tiles of the first second wait up to 0.8 s more, which misses the aim. |

**Wrong guesses.**

- The first version let any number of bulk reads go once they were overtaken. In the model of the unit tests, an origin that serves 100 a second and answers probes at once was sent 12,557 before its answers showed the queue. Their waits then became the new baseline. Overtaking now counts for 6,144 bulk reads at most, and the baseline is relearned only from reads that were sent with none held.
- It measured only bulk reads, and called the room needed only if they filled half of it. At an origin that takes 1 s for *everything*, small requests took 700 places, tiles never had half, and their p99 was 14.3 s with 21,938 retries. The model had only tiles, and the real programs showed it. Both classes are now measured, places of every kind count as need, and a read for which there is room takes no place at all.
- It bounded reads with no place only by `max_open`. A tester gave the edge 4,096 descriptors, and 5,000 long polls at one pool stopped payments at another (F2548). Over HTTP/1.1 they now get half of the process's descriptors, and 20,000 ports at one backend.

**Measured.** 450 phones in rush hour on `city` at one worker, for 10 s, which is 30,898 tiles. The origin is a script with no limit of its own. Each row is one run, except that the first two were run twice and agreed within 2%.

| The origin takes, for tiles and for the rest | Tiles' p50 / p99, s | Small p99, s | Failed | Retries |
| --- | --- | --- | --- | --- |
| 20 ms, 20 ms | 0.34 / 0.85 | 0.29 | 0 | 0 |
| 1 s, 20 ms | 1.31 / 1.83 | 0.31 | 0 | 0 |
| 3 s, 20 ms | 3.34 / 4.81 | 0.34 | 0 | 1 |
| 1 s, 1 s | 1.38 / 2.69 | 2.79 | 0 | 123 |

The aim was a p99 within 1.5 s of the first row's. The second row meets it. The last does not: nothing is known of that origin for its first second, and payments wait for places meanwhile too.

One worker held 15,000 long polls of HTTP/2 clients on 0.05 cores and 14 KiB each, and answered another read of that route in 12 ms.

**Costs and limits.**

- A backend whose small reads are stuck behind its database, while it answers probes at once, looks like one with long polls. It gets reads up to `max_open`, where it got 1,024: a tester queued 2,674 so (F2549). Set `max_waiting` for such a backend.
- So does an HTTP/1.1 backend get more connections than before. If it resets them, bulk reads lose 16 of room for each failure.
- An origin that becomes three times as slow while more than 256 reads are at it looks overloaded. The model takes up to 30 s to relearn it.
- The seeded simulation runs with the limit measured, but never has 256 requests at one backend. The rule itself is searched only by the model in `headroom/tests.rs`.
