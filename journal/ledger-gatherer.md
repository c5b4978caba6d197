# Gathering commits across edges

ledger-commit-cost.md ended with a machine too noisy to judge 20 ms at p99. This time the primary, each standby and the
edges had virtual machines of their own (AMD EPYC, 8 cores; 4 for one standby). Their network was a user-space tunnel with an MTU
of 1,500 and a round trip of 1 to 2.5 ms, so a payment's two commits spend about 5 ms on the wire. Unless a row says otherwise: 400 processes
that do only ledger work, 10,000 payments a second, 10 million keys, expiry running, every replay checked, one run of 12 to 30 s.
"Quiet p99" is the range over the 2 s or 5 s windows that no stall hit. Waits are in ms.

**The target is still missed.** The gatherer cuts the primary's CPU by more than half and p99 about fourfold. For a while, 400 whole edges were within 20 ms
in half of the 5 s windows on four of six machines, but no whole run was: first BBR stalled the WAL, and once that was found every machine had slowed down.

## A machine of its own is not enough

| | p50 / p99 | Commits a second | Cores in the ledger's backends |
| --- | --- | --- | --- |
| 400 connections | 23 / 70 | 18,000 | 4.6 |
| 16 processes in place of 400 | 13 / 18 | 4,900 | 1.7 |
| 4 processes, no keys stored, WAL files still being created | 15 / 94 | 1,000 | 0.7 |

So over half of the 1.15 ms was the shared machine. Of the rest, most is paid for each commit: the profile
is flat, and a third of it is in the kernel. Waits were in `SyncRep`, `WALWrite` and `BufferContent`. Cheaper SQL had already
been shown to save a third at most, and a payment cannot have fewer than two commits. That left fewer, larger transactions, or shards.

## The design

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Where? | A process beside each PostgreSQL server | A tier of its own adds a round trip to each commit. Shards multiply the failovers, and one primary has cores to spare |
| Whose session? | Each edge's own, so the fence, the witness and the heartbeat are untouched, and the gatherer has no state to lose | One session for the gatherer would save a write, but a dead edge's claims would look alive |
| Which SQL? | `larkwire.apply` as format 1 stores it, called once for each operation, in key order, in one statement. A batch takes a sequence number for each operation | One call for each batch locks keys out of order, and two retries could deadlock. A second function means a migration and the rules twice |
| How do edges find it? | A row on the primary that counts only while the gatherer's connection lives. Without one they connect directly | A setting makes it a new thing that must be up. A row that is not tied to the connection would lead a restored dump's edges to production |
| Who may connect? | Whoever can read that row, which holds a TLS key | Speaking PostgreSQL's protocol means owning SCRAM and its channel binding |

| Connections of the gatherer | p50 | Quiet p99 | Commits a second | Backends' cores | Its own |
| --- | --- | --- | --- | --- | --- |
| 3 | 13.5 | 24-29 | 1,200 | 0.83 | 0.25 |
| 6 | 10.6 | 20-26 | 2,700 | 1.19 | 0.29 |
| 12 (kept) | 10.1 | 18-21 | 4,700 | 1.65 | 0.36 |
| 20, on a later cluster and without the load's 1 ms timer | 9.6 | 18-21 | 5,800 | 2.07 | not read |

Killing it under 400 whole edges failed no payment. The longest wait was 0.9 s, p99 was 77 to 104 ms for the 10 s without it, and the edges came back by themselves.

## An edge waited for itself

A commit took about 4.3 ms, so one operation in five found its edge's last batch still in flight. These leave out the load's 1 ms timer.

| | p50 / p90 | Quiet p99 |
| --- | --- | --- |
| One batch in flight | 9.2 / 14.4 | 18-22 |
| The same with no expiry | 9.0 / 14.2 | 18-20 |
| Expiry in steps of 128, 2 ms apart, in place of 512 and 10 | 8.8 / 14.2 | 18-21 |
| Four sessions a process, no expiry | 8.6 / 11.1 | 14-16 (one window) |
| Two batches in flight on one session (kept), with the timer put back | 10.2 / not read | 15.5-18 |

Four sessions would each need a heartbeat, and a connection once the gatherer is gone. A second batch in flight needs neither: the gatherer takes
it when the first is durable, so only the network's time overlaps. Smaller steps of expiry showed nothing, and were not kept.

## Four stalls

| Stall | How it was found | Remedy |
| --- | --- | --- |
| 100 ms, every second or so | It came on a new server, and again when the old WAL files ran out | `min_wal_size`, as before. A new server has it until it has written that much |
| 30 to 50 ms, every 5.15 s | A bare TCP probe of an idle database machine had it too. It went when the machine's file cache of 6 to 14 GB was dropped, so it seems to be the host's | The benchmark's machines got 2 GB of `shared_buffers`, and their file cache was dropped before each run |
| 200 ms, every 10 to 27 s | Commits were in `SyncRep` with the WAL sent and not received. `ss` showed the WAL sender's window at 4 packets at exactly those times: BBR's PROBE_RTT | CUBIC. Three runs of 120 to 150 s under it had no wait over 111 ms |
| Up to twice the p99, for 10 to 15 s after a checkpoint | WAL at 32 MB/s in place of 19: copies of index pages | None. It is 15 s in 900 |

Wrong guesses: that the 5.15 s stall was the kernel's writeback, and then one bad machine, which was replaced for nothing; and that the 200 ms
stall was the vacuum of `settled`. `backend_flush_after=256kB` with a tenfold `autovacuum_vacuum_cost_delay` left it as it was, and neither was kept.

## The slowdown that is not explained

Up to a certain minute, whole edges had a median of 11 to 13 ms on five of six machines and a quiet p99 of 17 to 23, at 4,500 commits a second. From then on every run had a
median near 20 and a p99 of 38 or more, at about 2,200 commits a second and a third more CPU. That was the minute in which BBR was swapped for CUBIC, so that was the first suspect.

| Tried | Result |
| --- | --- |
| BBR again, on the same machines | 20 / 40 |
| `VACUUM FULL` of `claims` and `sessions` | median 20 |
| A new database on a second machine, CUBIC, whole edges, twice | 20 / 42 and 25 / 57 |
| On a third, CUBIC, whole edges | 24 / 96, with four stalls of nearly 200 ms that were not traced |
| On a fourth, whose settings were never touched, with 1 million keys | 24 / 134, with BBR's stalls |
| The same with no gatherer | 95 / 217, at 12,100 commits a second in 5.1 cores, where the first cluster made 18,000 in 4.6 |

Each table was read as often for each operation as the code implies, and a loop of arithmetic ran at full speed on the loaded primary. A bare TCP probe of the loaded primary
went from 2.1 to 3.3-4.2 ms at p90. The direct route slowed down too. So the likely cause is the hosts or their network, and it is not proved.
One more run, in which connections were being cut on purpose to look for the cause, had a p99 of 0.6 s and no failure.

Next is the same benchmark on machines with a real network. Sharding was not tried: in the slow state the primary's machine was still half idle.

## All on one machine

Then 400 whole edges, their phones, the backend and all three nodes ran on one otherwise idle 32-core AMD EPYC virtual machine, at 10,000 payments a
second with 10 million keys and expiry running. **The target is missed there too.** The edges alone took 12 cores: each serves 25 payments a second, with cold caches.

These rows are 10 s each, from two fleets whose settings were changed as they ran. The gatherer was a build with those settings exposed, and no replay was checked.

| Gatherer's threads | Transactions start at least, µs apart | Cores for the nodes and the gatherer | Payment p99 in each 5 s, ms | Inside the gatherer, p50 / p99 |
| --- | --- | --- | --- | --- |
| 1 | 0, with lanes in turn and sweeps mixed in, as before | 8 | 508, 580 | 8.0 / 98 |
| 1 | 500 | 8 | 151, 120, and later 295, 111 | 8.3 / 24 |
| 1 | 500 | 8, split between them | 158, 161 | 8.0 / 25 |
| 1 | 500 | 6 | 196, 142 | 9.5 / 34 |
| 1 | 500 | none of their own | 187, 203 | 19 / 37 |
| 3 | 500 | 8 | 35, 46 | 4.4 / 10 |
| 3 (kept) | 500 | 10 | 31, 23 | 3.0 / 6.9 |
| 3, with each edge pinned to a core | 1,000 | 10 | 35, 39 | 4.4 / 9.0 |

Most of a payment's wait came before the gatherer had read its batch: one thread could not serve 400 links. On three it takes 1.2 cores.
The wrong guess was the edges' run queues, from trials at a twelfth of the size.

`bench/ledger/run.py --whole-edges --runs 3 --seconds 30` then gave these, with every payment replayed and checked:

| Payment p50 / p99, ms | No key | Added | Cores held back by the host |
| --- | --- | --- | --- |
| 34 / 85 | 5.5 / 32 | 29 / 53 | 1.2 |
| 105 / 238 | 16 / 149 | 89 / 89 | 3.7 |
| 33 / 96 | 5.8 / 40 | 27 / 56 | 0.9 |

Minutes earlier, the three-thread fleet above had 15 / 39 for payments and 3.0 / 9.7 with no key, with at most 0.1 cores held back. Why these runs were slower is not known.
The host is one suspect. They also keep every payment's handle for the replay, and their gatherer dispatches on its main thread.

## A test that failed by chance

The test of a paused gatherer once waited in vain for the server to log that a stale batch was overtaken. 24 further runs passed. The first guess was that a pipelined batch had been refused with another message.
That could happen, and the message was corrected, but the test could still fail.

The pause outlasts the 5 s that a gatherer gives its server. If a commit or a keep-alive is open as it begins, that times out at its end, and the gatherer closes the link without sending the stale batch.
Nothing is then refused or logged. With a commit held open by a lock, or a keep-alive by a stopped server process, the old test failed in that way at the first try of each.

The gatherer is right to do so. The test is now two. One pauses it, and checks that the claims take no effect, which held in both forced cases.
The other holds the edge's bytes in a relay, so the batch is sure to arrive late, and keeps every assertion of the old test.
