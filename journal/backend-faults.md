# Hedges and outliers

**Problem.** A frozen backend held its requests for up to 25 s, and was found only after 4 s. One that answered 503 at once always had the fewest requests waiting, and so drew 90% of them.

## Hedges

A safe request goes to a second backend when it is later than the pool's 95th percentile, and no sooner than 50 ms. Ten answers pay for one hedge. Three things were added to that textbook rule:

- A burst of tiles at a frozen backend can empty any budget. So once the backend is out, its requests move for free. That load replaces the load that it would have taken.
- A long poll looks late too. Its hedge is dropped after 2 s, unless the first backend is out.
- A 502 or 503 counts as late, within the same budget.

PUT and DELETE are not hedged. A frozen backend that thaws would apply an old position over a newer one.

## Outliers

| Option | Why not |
| --- | --- |
| Five failures in a row | It is slow to catch one that fails a third, and ejects the whole pool when a database is down |
| A fixed error rate or latency | No number suits all apps |
| Compare with the median peer | It misses two failing of three |
| Compare with the best peer | The best of ten is so by luck |
| Compare with the peer at the best quartile, by a margin beyond chance | Chosen. One always stays, since a peer must be in to be compared with |

Latency is a geometric mean of waits clamped to 10 ms and 2 s, so long polls do not decide it. In simulation, equal backends with 3% or 50% errors, with two modes of latency or with long polls were out under 1% of the time.

### Healthy backends were ejected

Under mixed traffic, equal backends were sometimes ejected as slow. The first simulation gave every backend the same number of requests, and could not show it. One that picks the backend
with the fewest waiting, as the pool does, showed three causes. Each row adds one change.

| Change | Equal backends out, at worst | Slow for 10% of the run: out, at worst |
| --- | --- | --- |
| None. When all failed at once for a fifth of the time, all but one were out for 78% of it | | |
| Take in every backend's look before judging any. That case falls to 0 | 8.6% | 81% |
| Count answers by octave of wait, and eject only for an octave that the peer seldom has | 0 | 72% |
| A backend that has just come in is no measure for others | 0 | 25% |

The second cause is selection: a backend that holds one slow request more than its peers gets none of the quick ones, so its mean is that of the slow requests alone. Counts over equal times are immune.
We first counted all answers "at least this slow". That let a backend with 600 ms added stay in for 63% of the time, when a tenth of all requests took 1.6 s anyway.
The third is survival: a backend that has just returned has finished only its quick requests, so it ejected its peers, and they ejected it in turn.
Comparing waits for each endpoint was left alone, since one endpoint can have both kinds of request.

### Returning

Readmitting by a timer would fail most of a tick's requests each time, which by our arithmetic is about 2% at 1,000 a second. So a backend gets single trial requests, safe ones if there are any, since a hedge hides their failure.

Workers only add to counters of their own. One task for each pool sums them every 100 ms, so 32 workers learn as fast as one.

A frozen backend gives no samples. After 100 ms of silence it is probed, and if the probe is silent for 200 ms it becomes the last choice. A long poll does not trigger that, because the probe is answered.

## Measured

With `bench/backends/run.py`. Rows with ranges are three alternating runs on a quiet machine, and the others one run on a busy one.

| | 00a40c0 | dd35804 |
| --- | --- | --- |
| One of two paused, 4 workers: rides' p99; slowest | 162-169 ms; 0.3-15 s | 183-262 ms; 0.33-0.35 s |
| Cut off, 4 workers | 162-206 ms; 8.0 s | 186-247 ms; 0.33-0.42 s |
| Paused; cut off, 32 workers: p99 | 15.0 s; 15.4 s | 232 ms; 215 ms |
| One of three answers 503: share of requests after 2 s | 49% | 0.04% |

With few workers the old p99 was lower. A request that is stuck for good keeps its worker away from that backend, so only a handful were ever caught. A hedge frees
that place, and more requests each lose 50 ms until the backend is out. We took that for the slowest, and for the many workers of a real edge.
