# Replacing a region under running edges

## The problem

The manual's way back from a lost shard ended with a restart of every edge, since each has the ledger's URLs in its settings. And for as long as a shard was down, its refusals said `retry-after: 1`, so each client tried until its deadline.

## How edges find the new stores

| Option | Verdict |
| --- | --- |
| The charter carries each shard's addresses | Not built. Whoever can write the charter could then send every edge's password to a host of his choice. Witnesses are kept by location too |
| A reload changes the list in place | Not built. It is still a change on 400 machines |
| **The URLs hold names, and the operator points those at the new servers** | Chosen. It needs no new rule |

An edge looks a name up for each connection. The new store lacks that edge's last batch, so the edge declares the loss again, as after any rollback. The loss has been announced by then, so it stays confined to that shard. That is why the [runbook](../docs/runbooks/regions.md) waits for every edge before it accepts the loss. `join --replace` comes before the names change, since a running edge could write a row into the empty store and so keep it from joining.

An edge that misses that wait declares the loss once more, and every shard then refuses undated keys until the operator repeats three steps. The edge could excuse the missing batch when the charter shows a replacement. It was left as it is, since such an edge may have gone on committing at the old store.

A test runs the runbook's commands as printed, under two edges that keep running. The seeded simulation plays the same steps as the fault `LoseRegion`.

## Failing fast

An edge refuses a dead shard's keys at once after 5 s. After a minute it also says `retry-after: 120`, which is past a client's usual deadline, so the call ends at its first refusal. It says that only while it reaches another shard. An edge that reaches none may be the one that is cut off, and its clients should try the next.
