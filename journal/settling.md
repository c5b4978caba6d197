# Payments settle themselves

## The problem

The transport leaves a dead edge in half a second, but the payments that the edge held stayed unknown until a person acted. At 400 payments a second a killed edge left 56 doubts, and a killed backend 109. A backend's own 503 made a doubt with no fault at all. Nothing that an edge can observe tells "it ran and the answer was lost" from "it never arrived", so the backend has to say.

## The design

The backend keeps a row for each attempt, and a question either finds the result or voids that one attempt for good ([the manual](../docs/reference/settling.md)). A void makes a late copy harmless, so anyone may ask at any time, and no rule needs a clock or a dead edge.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What names an attempt | 128 bits of a hash of the key's address and the claim's token | The token alone has 64 bits. At 10,000 payments a second, a day's rows would hold a collision with a chance of 2%. A field of its own would cost every record 16 bytes. |
| How a retry gets at the claim | It reads the row again, after the usual lookup has said running or in doubt | A new kind of decision would have gone through every rule of the lookup. The second read costs only a caught payment one round trip. |
| Who sweeps | The edge whose note is lowest in a turn of 2 s. Each looks at a random moment | The winner of the ledger's tick can be the same edge for ever, since heartbeats keep their phase, and it may be cut off from the backends. Sweeping at random with no note has 400 edges ask about a stuck claim 100 times a second. One row that all overwrite fails PostgreSQL's batches when two race. Adopting the claim would hide it from operators. |
| Where the bar is kept | Addresses that are kept for good, one for the bar and one for its lifting, on every shard | A result's row expires. A claim's row would be listed as a doubt. One shard would stop every void while it is down. The price is that the ledger knows routes only by hashes, so the metric names them. |
| Two live copies | The voided request waits at its edge for its successor, and does not ask | A rule in the client would not reach 0.5.0's phones or third parties. Without the rule, the test of `pursuit.rs` finds delays at which two copies void each other for a minute. |
| A frozen backend | The call stays open, and another backend is asked once the pool's monitor has seen a probe hang | Waiting for `head_timeout` takes 60 s. Asking about every late call would void slow handlers. Ejection alone also covers backends that are only slow, or that drain. |
| A 3xx with no `larkwire-result` | A success, which bars voids | As an error it would be voided, and a handler that charges, redirects and keeps no row would charge twice. |
| A receipt while the ledger stalls | Given after 2 s | Withholding it kept every answer consistent, but left a rider who had paid waiting for a failover of up to 45 s. |

A calm payment makes the same two commits and one call as before. The bar is read only when a void arrives.

## What we had wrong

- **gRPC.** The contract was written for HTTP. A grpcio server turns the empty POST away, so the edge's question never settled, and the call ended with 409 after 5 s. `settle_is_grpc` sends an empty message, and takes the void from a trailer. A question's answer has to be read to its end before any of it is given out, since only the trailer says whose it is. And an interceptor's `UNAUTHENTICATED` comes with HTTP's 200, so it needed its own place beside the 4xx that a voided request is given.
- **A 503 after every void.** After a call at a paused backend was voided, the phone backed off, shook hands with another edge over a lossy link, and could meet the same backend there. The worst caught payment took 2,135 ms. That edge knows which backend is frozen, so it now makes one new attempt itself.
- **Every 4xx of a voided request as `invalid`.** When a retry voids a live copy, that copy's handler answers 409, and its rider would hear that a good request has to change. We first held the 409 back only if someone else had freed the claim already, but the two edges free it at about the same moment. Now a 409 with no result always gives 503.
- **The demo backend's table in SQLite.** A paused backend would hold the write lock, and so stop the others, in a few of each hundred pauses. The processes append to one file instead, and the first row wins.
- **The demo backend hides a second forward,** now that its table turns one away. The fault campaign runs it with `--plain`.

## Figures

`bench/ledger/settling.py`, on six cores in a debug build, while the machine's other cores were busy. Each run has about 48,000 payments. In every run with `settle_path`, each payment got the receipt of its one charge, and no claim was left. The figures are the p99 of the caught payments beyond the backend's 200 ms. A calm payment's median is 155 ms, which is the link's.

| Run | Edge killed, paused, cut off | Backend killed, paused, cut off | Last claim of an edge that died with its phones |
| --- | --- | --- | --- |
| With a 503 after every void: SQLite, seed 1 | 834, 831, 711 | 1,073, 1,528, 1,116 | 6.3 s |
| PostgreSQL, seed 2 | 721, 744, 718 | 820, **2,135**, 841 | not seen |
| SQLite, HTTP/2, 0.5.0's phones, seed 3 | 784, 824, 908 | 766, 1,381, 1,635 | not seen |
| With one new attempt at the edge: PostgreSQL, seed 2 | 794, 761, 844 | 833, 1,442, 1,168 | 6.5 s |
| SQLite, seed 4 | 1,106, 946, 774 | 924, 1,075, 1,228 | 5.8 s |
| PostgreSQL, HTTP/2, 0.5.0's phones, seed 5 | 792, 942, 722 | 937, 1,473, 975 | 6.9 s |
| No `settle_path`, SQLite, seed 4 | 16 doubts | 29 doubts | not run |

The new attempt took the median at a paused backend from 905 to 995 ms down to 630 to 702. The first three runs listed only claims in doubt, twice a second, so two of them missed the short time between an edge's 6 s of silence and the sweep. The script now lists every claim, and fails a scene that catches nothing.
