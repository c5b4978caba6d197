Replaced by [one-way-take-over.md](one-way-take-over.md), but for how packets find their edge.

# A release in place

**Problem.** A new program could not take the port, and one open stream closed an edge to new phones for 30 s. TCP is easy: the listener
is passed on. With UDP, one socket carries the old edge's connections and the new one's.

## Who reads the port

| Design | Who does it | Why not |
| --- | --- | --- |
| Pass the listeners over a Unix socket | Pingora | It is our TCP side. Its guide has the old instance shut down once the transfer has succeeded |
| The new process reads, and forwards by a bit in the connection ID | Meta's mvfst | One bit tells two generations apart. A client chooses its first ID, so a handshake in flight has no mark. The old connections depend on the new process |
| The kernel routes to a generation of sockets | udpgrm, with eBPF and a daemon | It needs privileges. Classic BPF has no table of flows, and knows a socket only by a place that changes when another closes |
| **The old process reads, and passes on what it does not know** | built | One more hop for the new edge's incoming packets, until the old one exits. A hung old edge deafens the new one, which gives up on it after 10 s |

Only the last was built. The others were reasoned, from Pingora's guide, mvfst's headers and udpgrm's description. It won because nothing is guessed:
the edge that has a connection says so. So IDs, secrets and the number of workers may all change, no reset is sent for a live connection, and undoing a take-over
is only ceasing to pass packets on.

- Each heir also holds its elder's sources, and moves to the next when a feed ends. So an edge in the middle can exit or be killed with no protocol.
- The elder binds any further sockets. If an heir bound them and hung, they would hold places in the group that the next heir steers to.
- The socket for the talk has an abstract name, and both ends check the other's user. Another user who takes the name before any edge runs can prevent take-overs, which the edge
  logs, and gains nothing else.
- Tickets for early data stay behind, so none can be used twice. Clients drop them at a GOAWAY anyway.
- Each process has its own session with the ledger, so two on one address are two edges. A take-over onto another ledger is refused.
- The talk and the cache's copy are Protocol Buffers, and the hello lists the versions that the heir speaks.

## The phones' wait

`bench/take_over.py --phones 500`: one edge of two workers on `city`, a development build, four cores, one run each. It gives small requests' p99 in ms, in the 10 s from the take-over.
None of 35,860 requests failed in any run.

| Phones | Quiet | Take-over | Ratio | Old edge's exit, s |
| --- | --- | --- | --- | --- |
| Today's, with GOAWAY alone (two runs) | 269, 272 | 319, 333 | 1.19, 1.22 | 5.0, 3.9 |
| Today's, with REDIAL | 270 | 280 | 1.04 | 4.3 |
| **The same, once fewer writes were held behind a ping** (seeds 2 and 3) | 191, 189 | 276, 277 | 1.45, 1.47 | 4.4, 4.3 |
| The same, and the new link keeps the old one's pace of writes (not kept: [the patch](studies/take-over-pace.patch) applies to 05a361ce) | 189, 225 | 257, 272 | 1.36, 1.21 | 4.3, 4.3 |
| 0.3.0 | 188 | 421 | 2.24 | 8.5 |
| 0.2.0 | 186 | 456 | 2.45 | 33.1 |

We guessed that spreading the GOAWAYs would be enough. It spares the edge a burst of handshakes, but each phone still dials only for its next request, and HTTP/3 forbids
it the old connection meanwhile. REDIAL comes 2 s earlier, and the phone moves once the new connection is open. Earlier phones ignore it, and only a spread of minutes could hide their one
slow request.

The ratio of 1.04 flattered us: a quiet run was slow then too. Against today's quiet run the aim of 1.25 is missed in those 10 s, and met over the whole run of 24 s (1.03 and 1.08). Over 1% of
requests take a second round trip. We guessed that a new link takes the gap between two writes for a rest. Mending that gained little, and we did not trace the remainder.

## Other clients

ngtcp2 opened 100 uploads and sent them one after another. The second GOAWAY came four round trips after the first, as in a drain, and refused 82 of them. Nobody waits for an
old edge, so it now names the last request only once the client is idle, or half of `drain_timeout` has passed. For the same reason it waits out tunnels, and keeps an idle HTTP/1.1 connection
until it can tell it by a response. So a phone that has vanished keeps the old process for all of `drain_timeout`.

## The cache

A cold cache would send all tiles to the origin at once, so the heir copies it first. 40,000 responses of 1.08 GB took 6.4 s on a machine that was five times overloaded. What is not copied in 10 s is left. We did not measure a cold cache.

Removals were first passed on in the background. A read on the other edge's connection then got a purged body (F754). Now a write or purge is answered when every edge has confirmed it. Having the
elder bypass its cache is simpler, but sends half of the tiles to the origin for some seconds.

## When the old edge exits

It first let its ports go with its last connection, and then drained as if stopped. So it could neither replace a dead heir (F1055) nor outwait an outage (F1050).
Now it stays an elder until its connections, payments and queued writes to the ledger have ended. Releasing the ports and binding them again would save the extra hop,
but can fail, and would be a second way to take charge. It was not built.

## systemd

`ExitType=cgroup` keeps the unit active while any edge runs, so no process need be named as the main one, and the old one can go on if the new one dies. `ExecReload` runs `edge --reload`, which starts a
new edge only if the program, its arguments or a setting needs one. Otherwise each renewed certificate would cut the streams that outlast `drain_timeout`. `scripts/check-package.sh` runs it on systemd 252.

## Drains

`bench/faults.py drain` took 3.6 or 13.3 s. We guessed that the two timed steps were to blame, and had the client say with a GOAWAY of its own when it is done. That ends a clean drain
one round trip after the last response, and changed nothing here: 13.4, 3.6 and 13.3 s.

A trace showed four to seven connections that answered nothing. Their phones had closed, that one packet had been lost, and the edge took them for phones in tunnels. A client now sends its close four times.
Five drains then took 0.2, 0.4, 0.4, 0.4 and 3.6 s. A run of losses can still take all four. Only a close that the server confirms would end that.

## The front door, as an operator

Behind HAProxy 2.6, with PROXY version 2, `x-forwarded-for` and health checks, addresses and limits were right. These were not:

- An early read that was repeated after a 425 was logged and counted twice.
- A chain whose second certificate had lost a line was served.
- `x-forwarded-for` with an empty element or a bracketed address counted as the balancer's own.
- No alert paged when all edges were down, and none saw an edge that crashed between scrapes.
- A 429 said `retry-after: 1` whatever the limit. That was [mended later](bugs/bug-F684-429-always-said-one-second.md).
