# F574: Phones that left a tunnel together were refused

After 40 s, 200 phones sent 12,000 requests to two workers at once. Up to 7,000 got 503 `backend_busy`, waited a second and took their phones to the other edge.

**Wrong guesses.** The late answers came at 2.2 s, just when a waiting request looks at the clock, so we suspected a missed call in the client. In virtual time the worst of 400 took 0.55 s.
Then we suspected the backend's listen queue, but the kernel counted no overflow. The edge's own count of refusals showed it.

**Cause.** A worker reads requests faster than it can dial, so it passed `max_waiting` for a moment, and refused at once.

**Fix.** A request waits its turn while places come free, for 2 s at most.

| `bench/faults.py BIN tunnel-40`, on four cores | p99 of the timed writes, s | Refusals |
| --- | --- | --- |
| Before | 3.28, 2.24, 3.42, 2.19 | 7,042 and 3,126 in the last two |
| `max_waiting` of 16,000, which would not protect a slow backend | 0.96 | 0 |
| The queue | 0.78, 0.80 | 0 in the first |

**Cost.** A backend that stays full is reported 250 ms to 2 s later.

**Test.** `backend::queue::tests`.
