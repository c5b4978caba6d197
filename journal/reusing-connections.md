# Writes share connections

**Problem.** The fixes for lost uploads gave every write a new HTTP/1.1 connection, and then a probe to learn when it could be closed. So a ride
update was the dearest request. At 3,000 a second a Node backend with TLS failed 13 to 22% of them. A Node backend that was busy with tiles left rides in
its accept queue. And each refused upload of over 4 KiB held one of the edge's ports for a minute.

## Options

These were tried in a prototype, at 1,200 PUTs a second on one worker, as medians of four runs on a shared machine.

| Variant | µs a PUT | What goes wrong |
| --- | --- | --- |
| 0.3.0 | 352 | |
| No probe | 335 | [F173](bugs/bug-F173-early-answered-post-is-closed.md) returns: aiohttp read 0 bytes |
| Plain reuse | 209 | 75 of 150 answers were wrong, with Python's `http.server` |
| Probe, then reuse | 255 | 7 of 18,389 writes got a true 502 over eight reloads of uvicorn, against 0 or 1 |

The last was built, in `backend/reuse.rs` and `backend/probe.rs`. A server that leaves a body unread reads it as the next request, and its answers are
then out of step. So a connection is kept only if the backend skips the body of an `OPTIONS`, and no part of the write's body could pass for a request line.
The first tries only one handler, and the second covers a handler that skips the body of a 401. Four things were added to them, by reasoning:

- **A body with an empty line is not trusted either.** A server that reads up to an empty line and is lax about the rest needs no request line to answer twice.
- **Each probe must get the backend's usual status,** and that must not be 400. Otherwise the complaint about a leftover line passes for the probe's answer.
- **All but a write's 2xx is probed on a `backend_reads_body_first` route too.** The setting speaks of handlers, and a 401 or [a redirect](bugs/bug-F487-redirect-leaves-its-body.md) may come from in front of them.
- **A write that finds only old connections closes one.** Writes take none that has been idle for a second, so rare ones would each leave one behind, as in
  [F226](bugs/bug-F226-spent-connections-fill-the-backend.md).

A body on disk is not searched. Its connection is closed, since a handshake is little beside it. Connections are shared with reads, which keep them warm.
TCP's [proof that a close crossed the request](proof-of-not-running.md) now covers a short body too, if none of the request was acknowledged.

## Measurements

`bench/backends/run.py --workers 1`, with edge, backend and phones on four cores of a busy machine. 0.3.0 is a release build, and the new edge an optimised
debug build. The two ran in turn. Waits are in ms.

| 3,000 a second to one Node backend with TLS, for 10 s | Failed of 30,000 | p50 | p99 |
| --- | --- | --- | --- |
| 0.3.0, reads | 0, 0, 0 | 4, 5, 5 | 6, 7, 9 |
| 0.3.0, writes | 3,889, 6,504, 5,165 | 2,669, 3,969, 3,938 | failures |
| Now, reads | 0, 0, 0 | 5, 5, 5 | 7, 7, 7 |
| Writes, with one connection making the first check | 0, 0, 0 | 5, 5, 5 | 10, 44, 158 |

We took that tail for the cold start, when every other connection was closed while one made the check. So now all make it until one has passed. In four more
pairs the worst wait fell from 250, 281, 333 and 139 to 67, 208, 261 and 83. The p99 did not: 15, 11, 25 and 9 became 13, 13, 16 and 22. So the guess explains only a part.
The rest of that tail is [the cold start too](#the-writes-tail). The probe doubles what the backend serves.
`backend_reads_body_first` leaves it out.

| A Node backend that tiles nearly saturate | p50 | p99 |
| --- | --- | --- |
| Rides | 46 | 328 |
| Tiles | 43 | 167 |

With 800 refused uploads a second for a minute, at most one port was in TIME_WAIT, and the rides' p99 was 6 ms. Those two are single runs.

## What it costs

A backend that closes a kept connection just as a write arrives fails it as unknown, so a restart can fail a few. Two uvicorn backends restarted ten times under
600 writes and 200 payments a second (`reload:uvicorn`):

| Three runs each | Failed of 27,200 | Of which payments in doubt | Ran twice |
| --- | --- | --- | --- |
| 0.3.0 | 6, 3, 3 | 3, 0, 1 | 0 |
| Now | 2, 3, 5 | 0, 2, 1 | 0 |

We had expected more failed writes, as in the prototype. These runs show no difference: a new connection loses its own race, in the accept queue. That is on loopback,
and a longer round trip widens the race of a kept connection. Payments keep their new connection, and their doubts did not rise.

A backend whose idle timeout is under a second will also fail some writes. None of the usual servers has so short a default.

## The writes' tail

We had two more guesses, and built both (e06d68e8). One was that every write with no idle connection dials, and that the handshakes put Node further behind: so with four dials
under way, a request waited up to 100 ms for a freed connection. The other was that spare connections rest for over a second and are lost to writes: so a probe woke them.

| 3,000 a second for 10 s, in turn, in ms | p99 | Worst |
| --- | --- | --- |
| Reads | 6, 10, 7 | 51, 102, 71 |
| Writes | 8, 23, 11 | 138, 323, 109 |
| With waking | 10, 20, 14 | 222, 225, 256 |
| With the gate on dials | 26, 25, 28 | 55, 43, 53 |
| With both | 41, 24, 41 | 76, 52, 72 |
| Reads after the first 2 s, in a release build | 6, 7, 7 | 8, 13, 12 |
| Writes there, with neither | 7, 6, 6 | 30, 18, 33 |

We should have looked first at when the slow writes came. The load steps from nothing to 3,000 a second at a Node that has compiled nothing, and 100 ms are 1% of the run.
**After that, writes do as well as reads.** Neither design was kept. The gate shortens the worst wait, but doubles the p99, and with three busy loops on the backend's cores it did not prevent a collapse (p99 of 7.6 and 10.3 s, against 15.5 and 16.6).
