# 400 edges on one primary

Superseded by [ledger-gatherer.md](ledger-gatherer.md) and [ledger-pace.md](ledger-pace.md).

The aim was 10,000 payments a second from 400 processes, with 10 million keys stored and expiry running, adding at
most 20 ms at p99. **The rate holds and the wait does not: 105 ms.** At 5,000 a second, with few keys, it is 12 ms.
Every run had the clients and all three PostgreSQL nodes on one 32-core virtual machine (AMD EPYC) and one disk. Each
row is one run of `bench/ledger/run.py`, and no run had a wrong answer or left a claim unsettled.
ledger-commit-cost.md and ledger-gatherer.md follow up the miss.

## Batching gives little

A process holds one connection, and a batch is one statement and one commit. But 10,000 payments over 400 edges is
50 operations a second each, 20 ms apart. Waiting to fill a batch would spend the whole budget, so a batch holds
only what arrived during the last commit. The primary sees 2.1 commits a payment with heartbeats, and 1.7 at full
rate. Batching does act as a valve: in the most overloaded run it fell to 0.84, and no payment failed.

## Whole edges do not fit on the machine

| Rate | Setting | Payment p50 / p99, ms | Same request with no key | Seconds that the CPUs waited for their host |
| --- | --- | --- | --- | --- |
| 10,000 | | 607 / 1,496 | 257 / 900 | 86 |
| 10,000 | `commit_delay=500` | 316 / 912 | 281 / 883 | 19 |
| 7,000 | | 145 / 794 | 72 / 570 | 58 |
| 5,000 | no warm-up | 9.8 / 134 | 2.6 / 116 | 17 |
| 5,000 | `commit_delay=300` | 9.3 / 37 | 2.3 / 5.6 | 8 |

These had 100,000 to 500,000 keys. Requests with no key suffer too, so the machine is the limit. An edge that serves 25
requests a second wakes for each one, and spent 1.4 ms of CPU on a payment. The primary spent 1.1 to 1.4 ms. The profile
is flat: nothing in PostgreSQL is over 1% of the machine, and about 40% of its time is in the kernel.

## The ledger's work alone

400 processes that run the real ledger library and nothing else, at 0.44 ms of CPU a payment:

| Rate | Keys | Setting | Added p50 / p99, ms | Primary's CPU, ms | WAL, KB | Waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 10 million | | 21 / 105 | 1.19 | 2.8 | 112 |
| 10,000 | 100,000 | | 26 / 96 | 1.15 | 2.0 | 104 |
| 10,000 | 100,000 | `commit_delay=1000` | 29 / 86 | 1.13 | 2.0 | 116 |
| 5,000 | 100,000 | | 7.0 / 12.4 | 1.27 | 2.1 | 2 |

A hundred times the keys costs 3% more CPU and no clear change in the wait. The extra WAL is about one copy of the
key index after the checkpoint. `commit_delay` changed nothing that one run can show, so it is not set.

Most waiting connections were in `SyncRep` and `WALWrite`, although a sync of this disk takes 0.17 ms. A commit passes
through one WAL lock, one sender and one receiver, and all 400 connections stall when the host takes the CPU from any of
them. That is a guess at the cause: it was not tested on separate machines.

Zero-filling of new WAL files was a suspect for the tail at 5,000. The runs in this section reuse old files, and
`min_wal_size` keeps them, but its effect was not measured alone.

## Not tried at the time

- The primary and its standby on machines of their own. This comes first, as it may be all that is needed.
- A tier that gathers many edges' operations into each commit. It would cut the commits tenfold, for another hop
  and another thing to fail.
- Sharding by key. The primary sustained the rate, so nothing called for it.
