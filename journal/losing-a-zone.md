# Losing a zone

Its rig and figures are superseded by [the runs of 400 edges](ten-thousand-payments.md). Each of its own runs is in [figures-of-0.2.0](figures-of-0.2.0.md#losing-a-zone). No answer went wrong and payments never stopped.

## Payments that were sent to a lost edge

New payments had a p99 of 22 s or more, against an aim of 1.5. About 1,250 a run waited over 1.5 s, a third of those begun at a lost edge. Such an attempt may have run, so its key
may not be drawn again, and a third of keys lay on the shard whose primary was in the same zone.

| Option | Verdict |
| --- | --- |
| Draw again after all | Unsound. Only the lost shard knows whether the first key ran |
| Ask the edge for slots before each payment | A round trip more for every payment |
| Tell a near primary by its round trip or its subnet | No setting, but a wrong guess is silent, and zones can be under a millisecond apart |
| List each ledger host's zone at every edge | A second copy of the layout, in 400 files |
| **The edge names its zone, each PostgreSQL names its own, and the edge leaves its own zone's shards out of the slots that it announces** | Chosen. It follows failovers, and only narrows which keys are drawn, so a wrong name costs time and never an answer |

The first attempt has to have the list, so it travels in SETTINGS. quiche refuses that frame above 256 bytes, which rules out the 1,024 bits: it holds up to eight ranges to avoid, and three shards need one.
A client used to forget a list after 30 s. It now keeps the last one, until a refusal or the hourly stamp brings another. After primaries have moved, an old list can include the edge's own zone again, which is no worse than having none.

With three zones each shard still gets a third of the keys. Every commit now crosses between zones, where two in three did.

On a small copy (six edges, 24,000 phones, 600 payments a second, a cut and a power cut, one run each):

| | New payments, p99 | Waited over 1.5 s, of 21,000 | Failed |
| --- | --- | --- | --- |
| Before | 27.1 s | 615 | 2 |
| Keys from other zones | 0.97 s | 20 | 3 |

What is left are the payments between their claim and their response. At a lost edge they are in doubt, and on a lost shard they wait for [its failover](ledger-early-failover.md).

## The 441 failures

One power cut failed 441 requests, and five other runs 1 to 79. Those runs kept no reasons, so this is from the small copy, where the report now gives them.

The lab's phones give a request 30 s. The 1,250 payments above all began within about a second of the fault, and all waited for one failover, so a few seconds more fail them by the hundred.
In the "before" run the failover took 26.8 s, and the slow payments had a p99 of 29.0 s. The [first runs'](figures-after-the-rebuild.md#losing-a-zone) failures rise with its p99 too: 1 and 7 at 25 s, 67 and 79 at 28 s. Two things stretched a failover past 23 s:

- **etcd lost its leader too.** Its successor restarts every lease, which added 3 s.
- **The hook before a promotion crashed if the first of etcd's hosts was the lost one.** The launcher set `use_proxies`, with which Patroni's client starts only if that host answers. Each standby then won the election,
  gave the key up and sat out the next 20 s. So the first zone's shard came back only after that zone did, which takes longer after a power cut than after a cut. On loopback each node has one etcd host, so no test met it.

The second is the likelier cause of the 441, though that run's logs are gone. It showed only once failovers were short, as one that took 33 s among others of 8. The hook now tries the other hosts and outlasts any error
from etcd, the launcher sets `use_proxies` only behind its relay, and `a_primary_that_is_lost_with_the_first_of_etcds_hosts_is_replaced` covers it.

## Rides of the lost edges' phones

The aim of 0.6 s at p99 is missed. Load is not the main cause: with the survivors 55% busy, p99 was 0.72 and 0.79 s, and the median 0.52 as at any load. That median is [three round trips and the wait for a late answer](failure-detector.md).
These phones make a request every few seconds, so nearly every caught ride pays all of it, and one lost packet in any of the three takes it past 0.6 s. The busy phones of `bench/failover.py` share one move among many requests.

Only sending the request to a second edge at the first suspicion would save a round trip. That needs a standby connection from every phone, which doubles the edges' memory, and was left alone.

## Power cuts

The first power cut found that `patroni.yml` appended a line to `postgresql.base.conf` without a sync. It came back as zeros, so PostgreSQL would not start. The launcher's own settings came back empty too. Both are synced now.

That was tested on machines that drop unsynced writes, under 600 payments a second, with every payment sent again afterwards and the histories checked:

| Power cut | When | Result |
| --- | --- | --- |
| All three ledger nodes at once | Under a minute after the cluster was made | Back in 10 s. Of 21,154 payments all were answered, ran once and were replayed |
| One node, the primary of one shard and a standby of two, twice | Two and four minutes after | Each rejoined and took its shard back. Of 42,224 payments none ran twice and no confirmed one was lost |

After the cut of all three, every shard was led by another node than its preferred one. All took the lead back in the same second, which stopped payments for 4 s more. That is not mended.

## Other early runs

| Run | Result |
| --- | --- |
| Two workers an edge at twice the rate, a cut | The phones' machines started 5% of requests late, and rides had a p99 of 1.1 s before any fault. Caught rides had 2.5 s, and 3,132 of 6.5 million requests failed. No violation. The load and the workers were then halved |
| A power cut while another ledger node was still down | No payment for 20 s, as two of three nodes were gone. 3,689 requests failed. No violation |
| 7,500 phones an edge, on machines of two cores, twice | The tunnel and the backend left a worker 0.63 of a core, and the survivors shed 54% and 71% of requests. No key ran twice. Up to 1,886 replays went unanswered, as the edges were stopped before the phones had finished |
| The cut of all ledger nodes, on those machines | When the ledger returned, the backlog of payments overloaded the edges for 15 s, and 11% of the run's requests were shed |
