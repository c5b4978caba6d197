# A take-over goes one way, and lets open work finish

This replaces the chain of processes, the return of an old edge and the spreading of removals in [take-over.md](take-over.md). How packets find their edge is as it says.

## The problem

In 0.5.0 the old edge gave its requests `drain_timeout` and then closed their connections. Chromium and curl ran a 40 s POST twice, a 100 MB download failed at 45 MB, and
5,000 event streams were cut at one moment. The code had 2,382 lines, 14 kinds of note and 18 open bugs. Most of it kept the caches of any number of processes coherent, and let an old
edge kill a new one and serve again. That protected read-after-write at one edge of 400.

## What was chosen

| Question | Options | Choice |
| --- | --- | --- |
| Who recovers from a dead new edge | The old edge, as before. A supervising process of our own. The service manager | The service manager. A supervisor of our own would restart the edge with the environment that it had at its own start, and so with a ledger's old password |
| How the unit sees that | `ExitType=cgroup` waits for the old edge. `KillMode=mixed` kills it. `KillMode=process` with `MAINPID` and a watchdog | The last. The old edge names the new one as it yields, since that may hang before it can. The price is that the new edge must pass a stop on. A real systemd also showed that it kills, at once, a main process that was not yet its child when it was named, so `ExecStop` does the waiting |
| How a restart gets a port that the old edge holds | Join the port's group. End the old edge. Ask it | Ask it, by the same hand-over with no snapshot and nothing to match. A plain start does so too |
| When the oldest edge is ended | Before the proof, or after | After, so that a bad release cuts nothing |
| How it is ended | By a stop's own drain. By a stop's deadline alone | The deadline. A stop's GOAWAY refused 83 of 100 uploads that ngtcp2's client had queued, a second after they were promised time |
| Writes at the old edge | Refuse all on cached routes as it yields. Report each to the new edge. Take them for 15 s on routes that have had one | The last. With `cache = true` on the only route, the first fails every POST on a kept connection. The second is the old design |
| What a route is, between two edges with different settings | The routing table. A list of prefixes over the cache's own folded names | The list. Both edges then compute one function of a name, and no spelling can fall between two tables |
| A purge during the copy | Freeze the old cache first, which sends all tiles to the origin for up to 10 s. List the purges as it yields | The list. Past 256 of them, the whole snapshot is dropped |
| A write of unknown outcome | Bar its URL for 60 s, and hand the bars over. Remove its URL | Remove it. The bar was no guarantee (F933), and let anyone keep a URL out of the cache (F1164) |
| gRPC streams | End them with `UNAVAILABLE`. Send GOAWAY and wait | Wait. The edge cannot tell a subscription from a long call that will end |
| How an event stream ends | Cleanly. In an error | Cleanly only if the request accepted `text/event-stream`, whose clients take an end as the word to connect again. At first all ended cleanly, and the audit showed that a finite stream then passes for whole |
| When a stream moves | A moment of its own. Its connection's | Its connection's, drawn once, plus 3 s. With independent draws, half of the streams would come back on the old connection. A first guess of 1 s failed its test: a phone is asked to dial 2 s before its GOAWAY |
| A container | Refuse the reload. Keep the first edge's process. Make the first process a small init | The init. It holds no cache, and can restart an edge while an old one finishes |
| 0.5.0 | Speak its version too. Refuse | Refuse. It would go on serving from its cache and kill a new edge that does not confirm its removals. The refusal is its own note, so it needs no code |

The machine has no counters. Each timer is an event that the search may fire at any moment, which is how it shows that no rule depends on timing.

## What it costs

- A new edge that crashes leaves its address unserved for about a second, and one that hangs for about six.
- A route that has had a write starts cold, and is not cached for 15 s or until the old edge's writes end.
- The old edge's clients get no hits during their last 10 s there.
- A second release waits for the first edge's `drain_timeout` if that still has a transfer open.
