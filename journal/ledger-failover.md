# Failover: Debian's Patroni lost commits

Superseded by [ledger-old-disks.md](ledger-old-disks.md) for what makes an election safe, and by [ledger-early-failover.md](ledger-early-failover.md) for its timing.

## How it showed

The first run of the paused-primary test ended with edges refusing their own stamps as another ledger's. They had
found their last confirmed batch missing and changed the identity. The first guess was a false alarm in that check.
The logs said otherwise:

| Time | Event |
| --- | --- |
| 0 s | The primary, node 0, is paused |
| 23 s | Node 1 has been promoted, and payments resume on timeline 2 |
| 24 s | Node 0 wakes, and the leader key names it again |
| 26 to 32 s | Nodes 2 and 1 run `pg_rewind` from node 0, back to timeline 1. About 2 s of confirmed commits are gone |

Strict synchronous mode was on throughout. In Patroni 3.0.2, `Etcd3._update_leader` takes a new lease when its own
has expired, and then writes the leader key with an unconditional `put`. It acts on a cached view in which it still
leads. The fault campaign met a second symptom: a leader that could never name a synchronous standby again.

## Options

| Option | Finding |
| --- | --- |
| A newer Patroni | The sources of 3.0.4, 3.2.2 and 4.0.6 compare the key's value in a transaction. Debian 12 has only 3.0.2 |
| etcd's v2 API | 3.0.2 writes with `prevValue` there, and keeps no cache |
| A watchdog that resets the machine | Does nothing for a paused virtual machine until it wakes, and cannot be tested on loopback |

The launcher picks v2 below 3.0.4 and v3 from there on, and the operators' file says the same. Only v2 has been run
since. With v3 the test lost commits in its one run. With v2 it passed in all seven.

The v2 API has a price, which only separate machines showed: its keys expire by the wall clock. With clocks 3 and 6
hours apart the leader key expired at once, and payments stopped until the clocks were reset. So the docs ask for a
later Patroni, and v2 is the fallback.

No payment ran twice even in the bad run, because of the identity change. Retries from stock clients would have.

## Finding the primary

`target_session_attrs=read-write` tries hosts in turn, so a paused one costs a whole timeout each round, and it
accepts a deposed primary whose Patroni is stuck. The ledger asks all hosts at once, and gives the others 500 ms of
head start over a host that has just failed a batch. A test that stops only Patroni found that the operator's
command, which had no retry, could still pick the deposed primary. It now tries twice.

## A new primary that waited for nobody

`larkwire.apply` checks `synchronous_standby_names` in its own process. But a commit waits only if a shared flag is set, and
only the checkpointer sets it, when it next reads the settings. Patroni unsets the name on standbys and sets it as it promotes one.
With the checkpointer paused, a promoted server with no standby confirmed a payment in 0.1 s.

| Option | Finding |
| --- | --- |
| `CHECKPOINT` before promotion, or waiting for the new timeline's first checkpoint | Not built: failover would wait for every dirty buffer |
| Reading `pg_stat_replication` after a commit | Not built: it needs a further role, and a quick standby looks like one that was waited for |
| A default for the setting that standbys inherit (kept) | The flag is never off, so failover takes no longer. It covers only clusters made from our `patroni.yml` |
| Seeing a commit in the wait event `SyncRep` before using a connection (kept) | Any role can see its own. On an idle server it takes a second connection for a moment |

Without the last, the test on a plain server granted a claim.

## Timing

`ttl` is 20 s, and nearly all of the outage is waiting for it. docs/ledger.md has the measured times. A clock offset
for tests has to go on PostgreSQL alone: under libfaketime Patroni's loop slept 20 s a turn and lost its lease.
