# Following the upgrade from 0.5.0 as it is printed

## The problem

The audit's scenes upgraded edges by restarting bare processes, on a cluster that already had the new guard. Nobody had followed [the runbook](../docs/runbooks/upgrading.md) with what an operator has: a Debian package, a systemd unit that changes under a running edge, and Patroni on 0.5.0's own files.

## The drill

`checks/audit/upgrade.py` boots three machines, each a systemd in namespaces of its own, and installs 0.5.0's package on them. One edge has already been through a take-over, so that it is not its unit's main process. Under Patroni, 0.5.0's own test cluster makes three shards, and the first shard has gatherers. Thirty of the audit's phones, half on each release's client, send about 250 requests and 40 new payments a second over a link with 5% loss. Afterwards every payment is asked for again, and the audit's rules judge the record.

Each row is one run, on six cores of a machine that was fully busy with builds. 0.6.0 was an optimised build with debug assertions.

| Drill | Requests | Payments | Ran twice | Answered payments that replayed | Of those, paid before any edge was upgraded | Doubts that the steps caused | Requests that the steps failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SQLite | 29,763 | 4,874 | 0 | 4,846 of 4,846 | 656 | 0 | 0 of 16,294 |
| Patroni: guard, edges, gatherers, migration, and then a node is killed | 99,552 | 15,894 | 0 | 15,794 of 15,794 | 9,234 | 0 | 0 of 55,493 |
| SQLite, up, back and up, as we first wrote the way back | 65,377 | 10,657 | 0 | all | not counted | **39** | **85** of 35,757 |
| SQLite, up, back and up, stopping each edge first | 60,612 | 9,949 | 0 | 9,905 of 9,905 | 675 | 0 | 0 of 33,172 |
| Patroni with the old guard, the same, and then a vacuum | 190,501 | 30,647 | 0 | 30,471 of 30,471 | 702 | 0 | 0 of 104,880 |
| SQLite, migrated while two old edges run | 74,967 | 12,125 | 0 | 12,005 of 12,005 | 666 | 11 | not judged |
| Patroni, the same | 79,993 | 12,765 | 0 | 12,639 of 12,639 | 599 | 17 | not judged |

The workload leaves other doubts on purpose, since some of its handlers answer 502. The last column leaves out requests whose deadline the workload made short.

| Step | It took | The slowest payment that began in it |
| --- | --- | --- |
| Restarting an edge | 2.7 to 5.2 s | 2.7 s |
| Restarting a Patroni, until its shard was healthy and the lead was back | 8 to 32 s | 6.5 s |
| The migration on SQLite | 0.2 s | 0.7 s |
| The migration on three shards | 6.5 s | 2.5 s |

## What it found

- **Going back killed the edge.** The page had no way back, so we first wrote the obvious one: install the old package, and restart. The old unit takes no notifications, but systemd keeps the running process's watchdog across the reload. Each edge died 5 s after the install, with no drain. The page now says to stop the edge first. A script in the new package could stop it at a downgrade, but that would be code for one old release.
- **The page never said when the new settings go in place.** It had them changed in a copy, and then restarted the edge on the old file. It also checked that copy with a program that was not yet installed.
- **The package's install prints "Job for larkwire-edge.service failed".** That is the refused take-over, and the old edge goes on. The page now says so.
- **In the wrong order, nothing runs twice.** The old edges' open payments fall into doubt, as the page said. Others took up to 24 s, until their phones had found the new edge. Each old edge then needs 67 s to exit. On SQLite the rule `doubts_have_causes` first reported those 11 doubts, since it knew no such cause. The drill now names the migration as one, in these two drills only.

We had expected trouble from the edge that was not its unit's main process, and from guards of two releases in one election. Neither gave any.

## The vacuum

After the migration, all three shards had the vacuum's new settings. A script that is not in the repository inserted and deleted 300,000 rows of 600 bytes in one shard's results. Autovacuum removed them all while payments went on, with no failure and no failover. The median payment took 0.34 s, as in the rest of the run, and the slowest 3.9 s. The machine was too busy for that to say anything about the pacing.

## What it does not cover

The workload has no per-user host, which `crates/cli/tests/it/migration` covers. The drill does not turn settling on afterwards, and it uses `dpkg` where the page has `apt`. Its three machines share one kernel and one network.
