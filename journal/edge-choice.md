# Choosing among many edges

Superseded by [early-data.md](early-data.md) for 0-RTT, and by [directory.md](directory.md) for nearness and zones where edges have a directory.

A phone picked an edge at random and stayed. With edges 20, 150 and 300 ms away, 60 phones split 23/20/17. The figures here are from
`crates/lab/tests/client/balancing.rs`, on `city` in virtual time.

## Nearness

| Option | Verdict |
| --- | --- |
| Race several handshakes at the start | Not built. Each loser costs its edge a signature, and 400 cannot be raced. |
| Probe first, then dial | Not built. It adds a round trip to every cold start. |
| **Dial at random, probe a sample meanwhile, and move without cancelling anything** | 60/0/0 within 20 s. Of 120 phones among 400 edges, 119 or 120 were on the 40 near ones after 40 s, and at most 9 on one. |

A radio's queue swings by more than edges differ. So a survey compares only probes that left together, with the current edge's first, and a move
needs 30 ms in three surveys. A survey is 16 edges and 1 kB. Their pauses double from 1 s to 2 minutes, and they happen only beside a request.

Going straight to the long pause once every edge had been measured left 5 of 60 phones on a far edge, as a lost probe can keep an edge
that is known to be nearer from being confirmed. The long pause now also needs that no nearer edge is known.

## Load

A count of connections would need to know each edge's size, and would tell strangers how many riders there are. So a probe's answer has the greater
of the worker's processor and memory use, in percent. It is in a reserved version number, which any QUIC client ignores.

Phones that all took the least loaded edge would swamp it. Each takes the better of two near ones at random. It leaves an edge only above 50% and for
one with 20 points less, with the probability that would even the two out.

## Zones

An edge could name its zone in SETTINGS, but a phone would learn that only by connecting. So the app's list names zones. When 8 of 24 edges were lost
together, each phone then made one dial, and the slowest request took 0.49 s. Without names the client avoids the failed edge's /24 or /48. Where that
tells nothing either, probes find a live edge: a quarter more dials, and 0.71 to 1.1 s.

## 0-RTT

It was estimated and not built. We read rustls 0.23.49.

| Case | What it would save on `city` | What rustls allows |
| --- | --- | --- |
| A cold start | One round trip of two, 135 ms | Nothing. A client's session cannot be written out or read in, so no ticket outlives the process. |
| A move to another edge | One round trip of a typical 0.49 s | A server takes early data only with its ticketer off (`server/tls13.rs`), from a session store. Every edge would need the same store, and a synchronous lookup in it for each hello. |
| Returning to the same edge after the idle timeout | 135 ms, on the first request after five quiet minutes | It works with a store on each edge, at the price of the fleet's stateless tickets. |

Only the last case is within reach, and it is the least urgent. In a move, a standby already saves the handshake, and the wait is for the proof that the old edge is dead. To gain there, early
data would have to carry a hedge at every first suspicion, 1.5 kB of cold headers for each request, into what may be a stall.

Whoever records early data can replay it, to as many edges as share the ticket. So only safe methods could go, marked with `early-data: 1` (RFC 8470). That leaves out position
updates and payments, which are most small requests. A payment's key does not make it safe: a refused key is drawn again for another shard, and a replay of the first could then
run as well. Early data also has no forward secrecy, and it would hold the bearer token.
