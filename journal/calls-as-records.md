# A call to a backend is a record

**Problem.** `Call::run` was an `async fn` with a loop of 125 lines over outcomes such as `Waited::Ended(Ok(Err(..)))`, and its wait had eight mutable variables. Neither could be tested without sockets, and together they decide whether a payment ends as not processed. A backend's health was five atomics with several writers. As a future that borrowed its head, a call could only live in a task, so each miss of the cache spawned one and answered through a channel. A response became a `HeaderMap` and then fields again, and a miss's body was copied five times.

**Choice.** A `Call` owns its state, and its holder polls it with the head, the route and the time. It names its next deadline and holds no timer. The cache's fetch holds one, and `Call::run` wraps the same record for futures, so there is one client for reads, writes, payments and every protocol.

| Part | Job | Tested by |
| --- | --- | --- |
| `outcome` | The ten ways in which an attempt ends | |
| `retry` | Whether it is sent again, and the verdict | All 531,441 series of six outcomes, with and without the right to repeat |
| `wait` | Hedges, stalls, sickness and time limits | 5,000 random histories |
| `condition` | Health as one byte, which only `Backend::note` writes | Every reachable state under every event |
| `attempt`, `call` | Carry those out | The tests of faults, unchanged, and the simulation |

Rare steps still box a future: dialling, the first lookup of a name, a payment's check of its claim, and the end of an upload that was answered early.

A response's head is parsed into one small block, as the fields that HTTP/3 sends. A body that comes with its head is copied once, from the thread's landing buffer into the block that the cache keeps. The rest of a longer one with a length is read straight into that block.

**Options that lost,** on paper.

| Option | Why not |
| --- | --- |
| A poller of the worker's own, as in the prototype | It needs a second `epoll_wait` each turn, and another client for TLS and for the simulation. tokio's readiness and driver functions are under 1% of the profile. |
| A second, short client for plain reads | Retries, hedges and reuse would exist twice. |
| No copy at all, by reading the head first | That is one more system call for each response, to save a copy of 25 kB that is still in the CPU's cache. |
| The monitor as health's only writer | A refused connection would count up to 100 ms late. One compare-and-swap of a pure function is as simple. |

**Gain.** It was not timed by itself on phones' traffic: its use is that [the proxy's short way](short-way.md) can hold a call. For TCP clients, which still use futures, a small read costs what it did ([other-protocols](other-protocols.md)). In a profile of rush hour with the short way, at 153 µs a request, the backend's own code is 5.3% and no function of it is over 0.5%. The kernel's TCP functions are 2.9%. On whole trips with no cache there are 1.3 reads of a socket for each write.

**What changed on purpose.** An attempt that fails while its hedge runs now counts as a failure of its backend. It used to count as slow if the hedge then answered. A `host` field in a response is dropped for every client, as it was for HTTP/3.

**Bugs that it did not end.**

- F651, a read on a rested connection that a relay has forgotten. A hedge to the same backend on a new connection was written, and taken out: hedging is off by default, and without it a read must not run twice only for being slow.
- F1042 and F1043. With no health check, a backend that is frozen and one that ignores `OPTIONS` look the same until a request is risked.
- F1197. Only a ping before every write would end it, at a round trip each.
