# Why 10,000 payments a second wait so long

ledger-scale.md left a miss: 105 ms at p99 against 20, at 1.15 ms of the primary's CPU a payment. This is the search for
the cause. **No change to the SQL or the settings reached the target, and none was kept.** A load of 40 processes in place
of 400 did reach it once, at 11.6 ms. Every figure is from one run, on a 32-core AMD EPYC virtual machine.
The search led to [the gatherer](../docs/reference/postgresql.md#the-gatherer).

## The SQL is a third of the cost

The first guess was that `larkwire.apply` is too heavy. In `perf`, it is half of the primary's time. Sending the answer is 12%,
the commit 14%, and fetching cached plans 6%.

These ran on a busy machine, three at a time, with no standby, at 1,200 payments a second:

| `apply` | Processes | CPU a commit, µs |
| --- | --- | --- |
| As it is, twice | 400 | 715, 733 |
| A sketch of a fast path for batches of one, with fewer statements | 400 | 677 |
| One upsert and no ledger work at all, as a floor | 400 | 473 |
| As it is | 40 | 709 |
| As it is (it fell short of the rate) | 4 | 866 |

So no rewrite of the function can save more than a third, and the sketch saved 5% for a second copy of the rules. The
second guess, that 400 backends are dear in themselves, was wrong too, at least on a busy machine. That is why a pooler
was not tried: it leaves fewer backends and as many commits.

## Settings and scheduling

These had a synchronous and an asynchronous standby on an otherwise idle machine, 500,000 to 700,000 keys, expiry running, 2 GB of
`shared_buffers` and every replay checked. They drove `bench/ledger/run.py` several times on one cluster. Unless a row says otherwise,
400 processes made 10,000 payments a second. "Stolen" is the time for which the host held back the CPUs, from `/proc/stat`, start-up included.

The first series measured 6 s each. It prepared too little WAL for old files to be reused, which may have added stalls to every row.

| Change | p50 / p99, ms | Primary's CPU, µs | Commits a payment | Stolen, s |
| --- | --- | --- | --- | --- |
| None | 213 / 919 | 791 | 0.65 | 39 |
| WAL senders and receivers at nice -20, the rest in `SCHED_BATCH` | 42 / 372 | 1,018 | 1.42 | 29 |
| Senders, receivers, standbys, primary and clients on their own cores | 24 / 250 | 1,116 | 1.62 | 24 |
| 7,500 a second | 10 / 200 | 1,229 | 1.82 | 13 |
| 40 processes | 9.3 / 37 | 713 | 1.18 | 4 |
| Huge pages | 11 / 172 | 942 | 1.70 | 5 |
| Huge pages, nice | 9.8 / 172 | 963 | 1.83 | 5 |
| Huge pages, own cores | 9.3 / 164 | 954 | 1.76 | 19 |
| Huge pages, own cores, `commit_delay=500` | 10 / 178 | 892 | 1.82 | 4 |
| Huge pages, `open_datasync` | 27 / 87 | 1,032 | 1.77 | 21 |
| Huge pages, `open_datasync`, own cores | 17 / 67 | 978 | 1.87 | 15 |

The second measured 9 s each, with huge pages and reused WAL files. All but its first row left out the sampling of wait events.

| Change | p50 / p99, ms | Primary's CPU, µs | Commits a payment | Stolen, s |
| --- | --- | --- | --- | --- |
| None | 17 / 207 | 1,013 | 1.79 | 32 |
| No sampling | 48 / 161 | 1,013 | 1.55 | 67 |
| Autovacuum off | 70 / 230 | 927 | 1.31 | 103 |
| No automatic `ANALYZE` | 8.3 / 29 | 1,047 | 1.92 | 13 |
| 40 processes | 8.0 / 11.6 | 682 | 1.31 | 1 |

A run with huge pages and 10 million keys was cut off by a time limit of 150 s, and gave no figure.

## What that shows

- The WAL sender wakes every committing connection, and was a suspect. It took 19 to 49 µs a payment, under half a core. Its own core
  cut its wait for a CPU from 6.6 to 1.0 µs a payment, and p99 only from 172 to 164 ms.
- Huge pages save about a tenth of the CPU at a like number of commits.
- In the second series the median rises with the stolen time, row by row. That time varied more than any setting could show, so the
  machine cannot judge this target. It is not the whole cause: the first series had 172 ms with 5 s stolen.
- `ANALYZE` of the small tables makes every connection plan its statements again. The 29 ms without it is a lead and no result:
  little time was stolen in that run, and the run with no autovacuum at all was the worst.
- With a tenth of the processes, a payment takes a third fewer commits and a third less CPU, and the tail was far shorter in both
  series. That is the best case for a tier that gathers ten edges' work, before its own hop. In deployment it argues for few
  edge processes with many workers, since a process has one connection.

Next are the primary and its standby on cores that nobody else shares, and alternating runs with and without `ANALYZE`.
