# A failover in three seconds

## The problem

An app's own key and a stored handle cannot move to another shard, so they wait for a failover. On 0.5.0 the longest such wait was 4.5 s for a killed primary, 7 to 14 s for a machine that fell silent, and 6.2 s for a planned switchover. The aims were 3 s, and 1 s when planned, with the guard's proof as it was.

`bench/ledger/outages.py` has phones pay 200 times a second through four edges to one replicated shard, strikes the primary, and checks the histories. The figure is the longest wait of a payment with its own key. Old and new ran at the same time on five cores, and the new edges were a debug build.

| The primary's machine | 0.5.0, s | Now, s |
| --- | --- | --- |
| Its processes are killed | 4.5, 4.9, 4.4 | 1.1, 1.1, 1.3 |
| It falls silent | 13.8, 7.5, 11.0 | 2.7, 3.1, 2.7 |
| It falls silent, and its etcd was the leader | 13.1, 10.0, 13.9 | 3.0, 3.0, 3.1 |
| It hands over in a switchover | 6.2, 6.2, 6.2 | 1.6, 1.4, 1.4 |

No payment failed or ran twice. `rules.py`, which holds every decision of the proof, has not changed.

## Where the time went

The gains below are read from the nodes' logs of single runs, since several changes went in together.

| Wait | Change | Gain |
| --- | --- | --- |
| A refused connection counted as silence | `sentry.py` holds a session at the leader, and sees it end. If no standby streams and the leader's Patroni is gone too, it takes the key at once | 3 s when killed |
| Silence had to last 3 s, and the guard's loop could be blocked in a question for 2 s more | One thread listens and another judges. The timeout is 1.5 s, since a needless failover now costs a second | 1.5 s or more |
| In a switchover Patroni sleeps 1 s before it gives the key up, and the third node sleeps 2 s on a vacant key | The candidate's guard takes the key once the primary has shut down, so the key is never vacant | about 3 s |
| If the other standby was not ready at the election's first look, the election waited for the silent node | It asks the ready node again while that call is out | up to 2 s |
| A standby tried its new primary once a second | `wal_retrieve_retry_interval` is 100 ms | up to 1 s |
| Patroni's etcd client leaves Nagle's algorithm on, so each call took 44 ms | `etcd_client.py` turns it off, in the guard and in `larkwire-patroni` | about 0.5 s |
| A third of Patronis and hooks began at the lost machine's etcd | Each node names its own etcd in `url` | 1 to 2.7 s when it struck |
| Patroni's renewal of its lease had been passed to etcd's lost leader, and its second try could go to the lost machine | `larkwire-patroni` waits for its own etcd to have a leader before it renews | 2.7 or 5.3 s, in one loss of three |
| An edge waited 5 s for a silent primary's answer | After 1 s it asks the other servers, and leaves once one takes commits on a later timeline | 2 s, and the client's retry |
| An edge looked at the standbys every 250 ms | It looks every 25 ms, and a fleet of 400 every 1 to 1.25 s in place of 1 to 3 s | 0.1 s, and by calculation 0.5 s at 400 |

## What failed

- **Holding claims for the first 15 s of an outage.** An edge already holds a claim and wakes it, but only in an outage's first 5 s. The longer hold spared the client's retry delay. But a claim that was held past its caller's deadline ended with no status, where it had ended with a 503, and a test of the edge caught that. A failover now fits in the 5 s, so the longer hold was taken out. It is kept as [a patch](studies/hold-claims-for-15-s.patch).
- **Ten times as many looks from a large fleet.** It broke the bound that keeps 400 edges from starving an election. No cheap way to wake them was found. A standby takes no `LISTEN`, and a query that sleeps there holds a snapshot, which can hold up replay and with it every commit.
- **Only Patroni's own settings for etcd.** A lower `retry_timeout` shortens each try, but also demotes healthy primaries sooner. One host with `use_proxies` leaves a wait of 2.7 s, and turns the loss of an etcd process into a failover.
- **A wrong guess.** Some silent runs took 5 s, and the guard was suspected. The benchmark had listed the processes to stop 5 s beforehand, so the server process that answered the guard's newest session ran on.

The ledger's model failed at one seed after these changes, with a handle that ran for two users. The model puts a store back to format 2 by deleting its pins, and a killed edge's batch inserted a pin 4.8 s later. No real store of format 2 can get such a batch, so the model now fences it.

## What stands in the way

A switchover misses its aim by 0.4 s. Patroni starts two hooks in turn, one before the promotion and one after it, and each needs about 0.4 s to import Patroni. All else takes about 0.4 s. A guard that outlived the promotion would save one of them. It was not built, since a standby's half-finished step could then run beside the new primary's trial.

With 400 edges, add up to 1.25 s until an edge's next look. On a large shard, a switchover also waits for the checkpoint at the primary's shutdown. Neither was measured.

## A machine that stalls

[A run on 400 edges](where-the-time-goes.md) had payments' median rise from 270 to 618 ms while one ledger machine often did not answer. The scene `stalling` stops one of three machines for 0.7 s in every 1.4 s, for 30 s. It holds one primary, two standbys and an etcd.

| Three runs | 0.5.0 | Now |
| --- | --- | --- |
| Drawn keys, p99 ms | 444, 457, 448 | 215, 199, 173 |
| Drawn keys that took over 100 ms, % | 10.7, 9.1, 7.7 | 5.8, 5.0, 3.1 |
| Own keys that took over 100 ms, % | 23, 22, 19 | 25, 24, 23 |
| Own keys' median, ms, calm and stalling | 43 and 42 | 45 and 43 |

**The stalling machine costs about its own share.** A third of own keys are on its shard, which is stopped half of the time. That alone makes 17% slow, and a run of the former code by itself had 17.2%. The table's runs shared five cores between two clusters. The median did not move, so one stalling machine does not explain a median of 618 ms. In that run a round trip to the ledger took 41 ms, and 488 of the timeouts were for the other two machines, so the network is the likelier cause. That is not proved.

**Drawn keys kept coming back.** A shard was avoided only while a batch was 400 ms overdue, so between stalls it took new claims, whose results then met the next stall. Each edge now keeps a shard's *drag*: the mean that its stalls have added to a batch over the last 5 s. A shard with 20 ms more than the steadiest is left out of the slots that phones are told. At 60 ms its steerable keys are refused, since two commits then lose more than a phone's round trip. A first stall counts for nothing, or every failover would be followed by 15 s of that. The comparison stays within the region, so stalls that all its shards share send nobody abroad.

A preferred node takes its lead back only after 10 s with no stall, so a machine that keeps stalling does not keep winning it back.

**Payments that wait for the ledger do not cause `route_busy`.** A payment takes its place at a backend only after its claim, and gives it up before its result is stored. One edge with 1,700 phones on whole trips showed the same, in one run each:

| Stopped three times | `route_busy` refusals | Failed requests |
| --- | --- | --- |
| The whole ledger, for 4 s | 0 | 0 |
| The backend, for 2.5 s | 7,126 | 386, all `route_busy` |

In the large run each backend shared its machine with the phones, on hosts that took up to 58% of the time.
