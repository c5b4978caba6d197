# Facts that refuse a payment or a promotion

Three outside tests made confirmed payments run twice, each where the system had seen enough to refuse: [F983](bugs/bug-F983-absent-standby-forgotten.md), [F984](bugs/bug-F984-two-old-disks.md) and [F985](bugs/bug-F985-patroni-without-the-guard.md).
The options that were not taken were judged by reading, and not built.

## Where a standby is remembered

| Option | Verdict |
| --- | --- |
| Longer in the edge's memory | A restart or another edge forgets it |
| A column or table of the ledger's | A dump would carry it to servers that never had a standby, and a restore would erase it from one that has |
| An empty schema beside the ledger | Taken. 0.4.0 ignores it, standbys inherit it, and each commit can look without a lock |

An idle slot is not noted, since it is its own record. A stream of unknown kind is noted only if it lasts a second, or each named backup could stop payments for good.

## What is refused

To fail every batch was simplest, but would leave running payments in doubt and keep an edge from starting. So only claims are refused.
The fact comes with the edge's own connection, and a change of it ends that connection. A gatherer stops working for such a server, which leaves its messages as 0.4.0 has them.

The guard is known by `larkwire.guard`, which only its launcher sets. `larkwire.guarded` is a line in a file, and outlives the hooks.
The operator's statement is a setting that a URL can carry too, since a managed service may not store settings that it does not know.

## The watermark

Patroni's `status` has the primary's own position, which a sound successor may lack. A position that a standby has replayed is on two disks, so it blocks no failover that a confirmed commit would not.
It has a key of its own, since the guard of 0.4.0 fails on a record with a new field. It is void once a later timeline is established, so a forced election need not erase it.
