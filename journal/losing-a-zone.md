# Losing a zone

The figures are in [performance.md](../docs/performance.md#losing-a-zone). No answer went wrong and payments never stopped. Two targets are missed.

## What is missed

**Rides of the lost edges' phones: 0.7 to 1.2 s at p99, against 0.6.** The median was 0.53 s in every run, so most of it is the time to notice and move. 60,000 phones then
shake hands with 16 workers that are already more than half busy. The three worst runs were also those in which the phones' own machines started many requests late, but one at 0.92 s had none of that.

**New payments: 22 s or more at p99, against 1.5.** Losing only a ledger machine gives 0.6 s, and here payments begun at surviving edges had 0.55 to 0.79 s. But about 1,250 payments a run
waited over 1.5 s, close to a third of the 3,500 begun at a lost edge. The likely reason: such an attempt may have run, so its key may not be drawn again, and a third of keys lie on the shard
whose primary was in the same zone. They wait for that failover, and some pass their 30 s deadline. Why 441 did so in one run, and at most 79 in the others, was not traced.

Not built: an edge could announce only slots whose primary is in another zone, so that an edge and its keys' shard never fail together. It would add a crossing between zones to each commit.

## Runs that are not in the table

| Run | Result |
| --- | --- |
| Two workers an edge at twice the rate, a cut | The phones' machines started 5% of requests late, and rides had a p99 of 1.1 s before any fault. Caught rides had 2.5 s, and 3,132 of 6.5 million requests failed. No violation. The load and the workers were then halved |
| A power cut while another ledger node was still down | No payment for 20 s, as two of three nodes were gone. 3,689 requests failed. No violation |

That node was down because of a fault that the first power cut found. `patroni.yml` appended a line to `postgresql.base.conf` without a sync, and it came back as zeros, so PostgreSQL would not start.
The launcher's own settings came back empty too. Both are synced now. The later power cuts came after a sync by hand, so they do not test that change.
