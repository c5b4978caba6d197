# Failing over before the lease runs out

Its timings are superseded by [failover-in-three-seconds.md](failover-in-three-seconds.md).

Shards hide a failover from keys that the client can draw again. An app's own key, a third-party client's and any payment that may have run still waited for it: 21 to 23 s, and up to 28 s when
etcd lost its leader too, since a new one restarts every lease. That is close enough to a 30 s deadline to [fail hundreds of payments](losing-a-zone.md#the-441-failures). **A shard is now back in 4 to 8 s, or up to 12 if one of etcd's machines is lost too.**

## The lease protects nothing here

Patroni raises any lease under 20 s to 20, so that a primary has time to demote itself before its successor starts. The ledger never relied on that, as a paused machine breaks it:

- every batch, reads included, waits for a standby;
- `larkwire-guard promote` lets a node lead only once the standbys have left the former primary.

So the lease can be ended at any moment. To Patroni that is the same as a primary that was paused until its lease expired, which the tests already had.

| Option | Finding |
| --- | --- |
| A shorter `ttl` | Patroni refuses it |
| `patronictl failover` | Not tried: it is a request to the node that holds the key |
| Delete the leader key | Not built: the lost node's member key would stay, and each candidate would wait 2 s for its REST API |
| **Revoke the lease in etcd** | Both keys go, as at an expiry. A lease's ID names one holder, so a late revocation cannot hit a successor. Patroni has no call for it, so the hook uses its etcd client |

## When

A needless failover costs about 4 s, so `larkwire-guard follow` revokes only when waiting gains nothing and an election can succeed:

| Condition | Without it |
| --- | --- |
| The primary's PostgreSQL and its Patroni have both been silent for 3 s | A switchover, or a restart that Patroni has in hand, would be cut short |
| No voter has had a message from it for 3 s | One standby's broken path, or a full `max_connections`, would depose a primary that commits. With this check taken out, `standbys_end_a_primarys_lease_only_if_none_of_them_hears_it` fails |
| Every voter answers and has caught up | The winner could prove nothing, and would keep the key from a primary that returns |
| The key's holder is the primary on record | A slow winner of an election would lose its key in mid-promotion |

Otherwise the lease runs out as before, as it does when only the primary's Patroni is paused (26 s). A primary that wakes before anyone has taken the key takes it again, and nothing fails over.

## Measured

The ledger's own tests, one shard on a busy 32-core machine, from the fault until every edge has confirmed a new payment:

| The primary is | Before, s | Now, s |
| --- | --- | --- |
| Killed | 21 to 23 | 3.7 to 5.4 (five times) |
| Paused | 21 to 23 | 7.2, 7.8 |
| Cut off | 21 to 23 | 6.8, 7.9 |
| Paused with its etcd | never, with the launcher's settings | 6.4 to 10.6 (six times) |
| In a zone that is lost, on separate machines | 23 to 28 | 6.4 to 11.4 (six times) |

A silent server costs 3 s more than one that refuses connections. The hook's own questions wait 2 s and 1 s for it, and an edge gives a commit 5 s.
The test of a primary that returns within its lease sets `larkwire_primary_timeout` to 60, or it would now race with the revocation.

A primary that was cut off went on as one for up to 14 s after its successor was promoted. The ledger gets no answer from it, but any other program on that PostgreSQL could read old rows there.

Once in nine returns of a lost zone, the new primary stopped and started again 5 s after the return, which cost its shard 4 s. Its logs were not kept, and three more tries did not repeat it.
