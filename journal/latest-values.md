Its answer to a value that runs late is replaced by [order-numbers](order-numbers.md).

# Latest values

## The problem

After a tunnel of 6 s, a driver's positions reached the backend as 3, 7, 6, 9, 5, 4, 8. Each was its own stream, and streams have no order.
All seven were also sent, where one would have done.

## The rule

Requests of one name go one at a time. A request is replaced whenever a newer one has begun and it has no attempt that is open or may have run.

That one condition covers a request that waits for its turn, one that has the turn but waits for a network, and one that an edge has turned
away and that waits to be sent again. A gate in front of `send` would cover only the first, and so send one stale value after every tunnel.

## Options

These were reasoned, and only the chosen ones built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is the order fixed? | When `client.latest(name)` is called | When `send` is first polled. Spawned tasks and OkHttp's threads start in any order, and the older value would then replace the newer |
| How are names bounded? | A name lives while one of its extensions does | A table with a limit needs an error or an eviction, and an eviction forgets an order |
| Should a newer value cancel the one in flight? | No | It saves up to a round trip, but a reset proves nothing, so the two could run in either order |
| After an unknown outcome? | The next goes at once, and the older may still run late | Holding the name for some time: no time is long enough, and positions would stop when an edge dies. Numbers that the edge checks: a late run happens at the backend or at another edge, where this edge cannot stop it |
| A payment with a name? | Refused | Ordering without replacing would be a second feature under the same name. Replacing one that was resumed could not end as not processed |
| A read with a name? | Allowed, as for a search while the user types. It does not go as early data | Early data leaves before the request has a link, while it must still be replaceable |

## What it costs

One value a round trip for each name. If its edge dies, a plain write that is in flight waits 10 s for that edge, and the name with it.
A PUT that is `SafeToRunLate` moves with the client. Giving the plain one up as soon as a newer one waits would end that pause, but an edge that is only slow would then run them out of order.

At first a request that waited for its turn asked for no link. With UDP cut and the spare TCP link closed, nothing dialled, so the open request was never given up, and the name
stopped for 75 s (F756). It now keeps a link up while it waits.

`crates/lab/tests/client/latest.rs` holds each rule, over HTTP/3 and HTTP/2. One test sends 100 positions through each of 40 tunnels of 2 to 6 s on `city`.
