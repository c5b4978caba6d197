# Regions

## The problem

Keys hash evenly over all shards, so with shards in three regions two payments in three crossed an ocean, and a ledger 100 ms away added 360 ms.
A cut between regions would have caught those payments between their claim and their result. [ledger-pace.md](ledger-pace.md) has the round trips, and this entry the steering.

## Where a key lives

| Option | Verdict |
| --- | --- |
| A ledger for each region | A phone that retries at another region's edge could pay twice |
| The region is written in the key, or in the charter | Old phones and apps' own keys have none. In the charter it would be a second statement of where a server is |
| **Servers and edges name their region, and the edge announces its own region's slots** | Chosen. No key moves and no rule of safety changes. Phones of 0.2.0 and later already follow the list |

The edge narrows the shards in steps, and skips a step that would leave none: those that answer, that have not been rolled back, that are in its region or else in the nearest, and that are led from another zone.
Nearness is measured, since a wrong guess costs only time. A shard used to be late after 400 ms, which a far one could take when healthy. That now counts from its round trip on.

## A silent cut

An idle edge tries each shard once a second, so it finds its region's shards late one by one, and a phone could be sent from one to the next. In virtual time, with three shards a region and a phone 120 ms away:

| Rule | Keys that a caught payment draws |
| --- | --- |
| A claim that is 90 ms overdue has the region's other shards tried. While one is late, another that is 200 ms overdue is avoided | Up to 3: a heartbeat had found the first shard late, so no claim had waited and nothing was tried |
| **The same tries, and a shard is avoided unless it has answered since its late neighbour fell silent** | 2, in under 950 ms, at each of 18 timings |

With the real programs (`scripts/drill.sh small --between-regions-ms 100`, a debug build on a busy machine, one run each), a city's drawn keys stopped for at most 727 ms when its region's three shards
fell silent, and for 387 ms when a whole region of two shards was isolated. No payment failed or ran twice. A key is drawn again only after the edge has said that it did not forward the attempt.

A payment that has its claim when the cut comes waits for the shard. So does a handle that is prepared in the 1.4 s before its edge notices, since the app may have stored it.

## Coming home

A phone keeps its last list for an hour, so after a cut it would go on paying abroad.

| Option | Verdict |
| --- | --- |
| Add the list to every response | Earlier phones read it only in the edge's own answers |
| Let lists expire | Earlier phones do not, and it costs a question |
| **Refuse a steerable key of another region, with the list** | Chosen. It costs one round trip of the phone's, once, in place of two between regions for every payment |

**That refusal could charge twice behind a proxy that repeats a request.** A phone's "no attempt can have run" does not cover a proxy's second try, which another region's edge refused without a look.
The refusal for a slow shard had the same flaw. A steerable key that comes through a proxy now waits for its own shard. Withholding the list would not be enough, since a phone can hear one elsewhere.
So its refusals have the verdict `running` in place of `unavailable`, and the phone keeps its key. Such a phone comes home only with its next list.
That leaves F691: other keys, other refusals, and requests that the server sheds. Giving them all that verdict would end every rate-limited payment behind a balancer as unknown, though most balancers repeat no POST.
Only the operator knows whether one does, so a stated setting was the design to try. [Another rule](proxies.md) has replaced all of this.

## 400 edges

400 processes start at once on one replicated shard with no gatherer, on a busy machine:

| | Before | Watching 30 ms for another edge's commit, and fewer questions | Also looking for stranded batches only with a tick |
| --- | --- | --- | --- |
| Logins, with about 10 of the rig's | 505, 524 | 419, 412, 408 | 418, 414 |
| The primary's CPU until all are up, in s | 7.5, 7.0 | 4.4, 6.0, 4.6 | 5.2, 4.8 |
| Until all are up, in s | 2.6, 1.9 | 1.6, 2.4, 1.8 | 2.1, 1.9 |
| Cores for idle heartbeats | 0.73, 0.74 | 0.71, 0.73, 0.78 | 0.58, 0.64 |

The guess that those looks were most of the idle cost was wrong. Every shard hears from every edge of every region, so a large fleet wants gatherers even at a low rate.
Slower heartbeats to far shards were not built: a heartbeat is also what notices a rollback.

Reaching a shard took about 35 round trips, which was 10 s at 280 ms. Questions are no longer prepared first, a session's set-up leaves at once, and the second login only logs in. By count that leaves 9, or 13 on an idle shard, and TLS adds to each login.

**A shard that lost its primary got no new one (F700).** The edges asked its standbys for all their facts 3,000 times a second, and on three cores the guard's own connections timed out.
A look is now one cheap question, whose answer counts the sessions, and an edge pauses 5 ms for each. A fixed longer pause would have slowed every small fleet's failover. With cores to spare, one run each:

| 400 processes, and the primary is killed | Before | After |
| --- | --- | --- |
| The standbys' cores while they wait | 2.9 | 0.64 |
| Until there is a primary, and until all are back, in s | 8.0, 9.2 | 4.1, 7.1 |

An edge that starts during a cut waits its 5 s for the missing shards, and then pays on the rest. Starting sooner was considered. A wrong list of far shards would then show only after the edge had taken over from a working one.

A stopping edge waited a minute for any shard that was down, once any payment had ever stalled. It now waits only for the outcomes that it holds.

## Left as it is

On a migrated ledger, an undated key is looked for among the old rows before it is claimed, which is a third round trip. Sending both at once could leave a claim on a key that an old row bars, which an operator might free.
