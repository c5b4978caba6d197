# Checking new features from outside, as they land

## The problem

The edge's path for reads, its calls to backends and the client's retries were all rewritten at once, beside five new features. Their writers' tests share their writers' picture of what can go wrong. So someone who wrote none of it took the manual's promises, and tried them on the real programs.

## The methods, and what each found

| Method | Size | Found |
| --- | --- | --- |
| The same random exchanges through the build from before the rewrites and the new one, over HTTP/1.1, HTTP/2, HTTP/3 and the client, to HTTP/1.1 and h2c backends | 23,500 exchanges, and 4,300 against 0.5.0 | Nothing. They differ only in races that a build also shows against itself |
| A model of the cache under writes, purges, reloads, take-overs and cancelled reads | Three runs, of over 15,000 reads in the two that were counted | Nothing |
| Payments to a backend that keeps the settling contract and does not deduplicate, while edges, backends and PostgreSQL are killed and paused. Four of the nine runs began with an upgrade from 0.5.0 | Over 23,000 payments | F2541 |
| Subscriptions and outboxes under the same faults, with their processes killed too | 60 subscriptions, 1,232 entries | Nothing |
| One sentence of the manual at a time, against a backend or a file that is odd but legal | | F2540, F2542 and F2544 to F2549 |
| One worker that loses three quarters of its core under 500 phones, with other HTTP clients beside them | | F2543 |
| [The audit](audit.md) | All 55 scenes before the rewrites, and 20 after | Three faults of its own |

Load and faults found no wrong answer. The seeded simulation already covers that ground. All four wrong results came from an input that the writer had taken to be impossible.

| Bug | What was assumed | What happened |
| --- | --- | --- |
| F2540 | A user's name has no spaces round it | `ledger import` trimmed it, and the paid key ran again |
| F2541 | | The manual said to send a key again under a renewed token, which gets 403 |
| F2542 | An ID names one event | Of "online, offline, online" under one ID, the last was dropped |
| F2543 | | A request that a ration had held back waited 31 s, where other clients waited 1 s. It now waits 2.3 s |
| F2544 | A method override is a header | `GET ?_method=DELETE` went as early data, and a copy ran at a second edge |
| F2545 | A changed file has a new time | Half of each version was uploaded, as a success |
| F2546 | The rest of a download comes at once and whole | One 503, or a shorter range, ended it |
| F2547 | A client that has gone had read all that it was sent | `client_silence` did not close it over TCP |
| F2548 | The edge has descriptors for `max_open` | Long polls at one pool stopped payments at another |
| F2549 | A probe waits in the backend's queue | 2,674 reads queued at a backend, where the limit had been 1,024 |

## Three rules of the audit were replaced

No scene, seed or timing changed. The same records were judged again, and someone else checked each change.

| Rule | Why it was wrong | It now allows |
| --- | --- | --- |
| `resumable`, 444 times in `shard-laggard` | An app's own key that is turned away ends as unknown with no handle, as the manual says | That refusal, if no backend saw the send. The first form lacked that condition, and its checker asked for it |
| `nothing_fails`, 44 times in `long-tunnels` | The seed drew two tunnels of 40 s, 1.2 s apart, against a deadline of 75 s | A deadline that passes with no 1.5 s of link in one piece, which is the promised time to recover. The first form added the gaps up, and left one case |
| `exact_requests`, 4 times in `pressure` | A download that was cut now asks for its rest | `range` and `if-range`, under the tag of an earlier run of the same send |

Each has a seeded violation that its rule must catch.

## Wrong guesses

- HTTP/2 seemed to lose open work in a take-over. Python's `h2` takes no frame after a GOAWAY.
- Responses seemed to be cut at random. The test's h2c backend sent a control byte in a header, and the cuts ended when it stopped.
- A copy of early data seemed never to run at a second edge. An earlier copy from another address had probably taken its connection ID.

## The gateway, the city's cache and overload

The same method was used again when these landed. Again load and faults found no wrong answer, and one sentence of the manual at a time found all that follows.

| Bug | What was assumed | What happened |
| --- | --- | --- |
| F2760 | | A sticky pool ignored the verified user |
| F2761 | A backend that refuses a certificate sends an alert | Python's asyncio only closes, and 7 of 16 payments were left in doubt |
| F2762, F2763 | A weak ETag ends every resumption | A compressed download cannot go on, which the manual now says. A date in `if-range` got plain bytes after gzip |
| F2764 | Only guards must follow other ways to a path | A client forged a header that a route sets, by `/h.json` or a rewrite |
| F2765, F2766 | | A rewritten route's guards missed its direct path, and `deny_from` missed a mapped address |
| F2767 | A credential's name sounds like one | `cache_default_ttl` gave the answer for one `x-rider-id` to another caller |
| F2768 | A parameter has one spelling | A decoded token was stored, and a write missed its URL |
| F2769 | | A partner whose API key had a header of its own never got a replay |
| F2770 | An empty file of keys is a mistake | The reload failed, so the last key could not be revoked |
| F2771 | A request over TCP that is no write is a tile | The query before a payment waited 20 to 41 s at an overloaded edge |

Nothing was found in listed purges, shared caches, renewals, rotations, spans, the runbook for a lost region, OkHttp's interceptors, or subscriptions, outboxes, files and tickets through Kotlin and Swift.

The audit now has scenes for settling, subscriptions, the outbox, saved tickets, a gateway and a shared cache. Its table of attempts has no unique column for the payment, since that would hide an edge that runs a second attempt with no void. Its new apps are runs of the command, so they can be killed, and its actors still build against 0.5.0.

One wrong guess: the runbook seemed to run a payment twice. The script could prepare two handles for one order, and no payment ran twice once it could not.

## Not tried

gRPC, WebSockets, `check-backend`, the container image, and Swift on an Apple system. The audit's backends ignore `Range`, and it has no tokens or API keys. The other checks above were scripts that are not kept, so only the simulation and the ordinary suites repeat them.
