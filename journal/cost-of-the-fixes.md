# What did the fixes cost?

We ran `bench/scale/scale.py cpu` on c16994b and 6e69b3b in turn, three times, on an otherwise idle machine with 32 cores. These are the
edge's µs for a request in each run. No request failed. We did not separate the fixes. The likely main cost is that each PUT takes a new
backend connection, and then [a probe](bugs/bug-F272-writes-hold-connections.md).

| | c16994b | 6e69b3b |
| --- | --- | --- |
| All, no loss | 91, 78, 88 | 122, 127, 109 |
| All, `city` | 160, 146, 159 | 200, 219, 180 |
| Small, no loss | 238, 211, 221 | 371, 386, 321 |
| Small, `city` | 400, 367, 398 | 578, 585, 509 |

We ran the comparison's `larkwire` stack on c16994b and ffed129 in turn, with seeds 21 to 23. This is the small requests' p99 in ms. The slower steady LTE
and highway showed with every seed. We did not look for the cause.

| | c16994b | ffed129 |
| --- | --- | --- |
| Steady LTE | 290, 272, 266 | 297, 304, 313 |
| Verizon LTE | 1,044, 1,076, 1,353 | 1,227, 1,133, 1,356 |
| AT&T LTE, driving | 3,336, 2,988, 3,594 | 3,340, 3,027, 3,561 |
| 3G in a subway | 3,834, 4,547, 4,821 | 3,568, 4,485, 4,911 |
| LTE on a highway | 2,150, 1,563, 1,964 | 2,179, 1,882, 2,136 |
| EV-DO, driving | 25,854, 25,035, 13,591 | 19,628, over 1% failed, 13,812 |
| `city` | 174, 188, 192 | 185, 183, 194 |

We ran `bench/ledger/failover.py` on c16994b and d787a5d in the same way: one shard on three nodes, and 8 payers. Here too we did not separate
the fixes. The likely costs are `remote_apply` and the extra rows.

| | c16994b | d787a5d |
| --- | --- | --- |
| Added wait at 1,000 payments a second, p50 in ms | 5.1, 5.0, 5.0 | 7.1, 7.1, 7.1 |
| The same, p99 in ms | 49.7, 9.0, 8.8 | 12.8, 12.7, 12.4 |
| Payments a second, in a burst of 200,000 | 28,499, 45,058, 45,725 | 20,559, 26,072, 26,400 |
| Gap when the primary is killed, in s | 5.1, 5.1, 5.2 | 5.2, 4.5, 4.4 |

Our first try at the replicated ledger had failed. We gave `bench/ledger/run.py --edges 40 --rate 5000 --keys 100000 --seconds 12` only 70 s, and
it printed no waits on either commit. It did give a record's size: 445 bytes at c16994b and 577 at f6da2dc. That is for an app's own key. On SQLite,
one small payment's record went from 246 bytes to 378 with such a key, and to 258 with a drawn one. In the third run of
f6da2dc, PostgreSQL ended the benchmark's session "because of crash of another server process". The earlier runs had been cut off on
that machine, and no log was kept.

The likely cause is a full disk. The time limit's SIGTERM ended `run.py` without removing its cluster, and one such run left 14 GB when we
tried it again. On a disk of 20 GB the next run then crashed the primary: `PANIC: could not write to file "pg_wal/xlogtemp.31996": No space left on device`.
`run.py` now cleans up after a SIGTERM. We had suspected the guard, but it signals no backend: only the postmaster, for a shutdown, and its own `pg_basebackup`.
The 70 s were too few in any case, since `run.py` first fills the WAL and then waits 30 s. `bench/ledger/failover.py` is a shorter measure.

## The fixes after 0.4.0

`larkwire sim --kind trips --phones 80 --seconds 75` with seeds 1 to 3, at ba82fcae and a9e25417. The table has the p99 wait of small requests, in ms. No request failed.

| Link | 0.4.0 | With the fixes |
| --- | --- | --- |
| `city` | 395, 357, 357 | 394, 357, 364 |
| `rural` | 1,118, 1,059, 995 | 1,124, 1,066, 995 |

Tiles' waits and link bytes moved by under 1%. This covers only the simulated transport.

`bench/ledger/run.py --sqlite --edges 1 --whole-edges --rate 2000 --seconds 10 --runs 1` ran at ba82fcae and 5d0278bc in turn, on an idle machine with 32 cores. No payment failed or ran twice.

| | 0.4.0 | With the fixes |
| --- | --- | --- |
| A payment's p50, ms | 3.2, 3.4, 3.5 | 3.3, 3.5, 3.5 |
| Its p99 | 7.0, 7.8, 7.9 | 7.2, 7.5, 8.6 |
| Its p99.9 | 9.3, 9.6, 10.8 | 9.9, 14.6, 13.3 |
| The edge's CPU, s | 16.0, 16.5, 16.4 | 17.3, 17.9, 17.8 |

So the edge takes 9% more CPU there. The fixes were not separated. PostgreSQL, HTTP/2 backends and trips on real sockets are not measured.

## 0.5.0

ba82fcae and a7c675e0 ran in turn, three times each, on an idle machine with 32 cores. The host took CPU in the third round. No request failed, and no payment ran twice.

Each round of whole trips ran `compare run --stacks larkwire --phones 80 --trip-seconds 75 --seed 431 --repeats 3`. These are the small requests' p99 in ms, as each round's median, with the worst of all nine runs in brackets.

| Link | 0.4.0 | a7c675e0 |
| --- | --- | --- |
| Airport | 457, 457, 423 (475) | 435, 421, 440 (465) |
| Indoors | 3,531, 3,564, 3,469 (3,596) | 3,465, 3,594, 3,465 (3,602) |
| Train B | 7,000, 6,959, 7,057 (8,536) | 6,996, 7,115, 7,127 (8,397) |
| Train A | 27,673, 27,673, 27,607 (27,967) | 27,673, 27,673, 27,722 (27,886) |
| `city` | 360, 381, 368 (433) | 374, 356, 360 (431) |

Payments ran on SQLite as above, and on one replicated shard by `bench/ledger/failover.py`.

| | 0.4.0 | a7c675e0 |
| --- | --- | --- |
| SQLite: a payment's p99, ms | 6.3, 6.7, 7.4 | 7.6, 7.4, 6.3 |
| SQLite: the edge's CPU, s | 15.2, 16.2, 16.1 | 18.3, 17.7, 16.6 |
| Shard: added p99 at 1,000 a second, ms | 10.6, 11.8, 11.3 | 13.1, 11.0, 11.8 |
| Shard: payments a second in a burst | 52,225, 59,197, 62,302 | 57,974, 64,678, 61,229 |
| Shard: gap at a failover, s | 4.3, 4.3, 4.3 | 4.6, 4.6, 4.2 |

Only the edge's CPU for payments is outside the runs' spread, at 10% more.

The SQLite runs were repeated on 4af9e724, after the last large fixes, on a noisier host. The edge's CPU was 20.4, 19.3 and 19.6 s, against 17.5, 17.7 and 18.0 for 0.4.0, so 11% more.
A payment's p99 was 17.0, 10.8 and 51.1 ms, against 16.0, 8.7 and 11.5. The host took most CPU in that worst run, which may explain it.
The edge's CPU on whole trips was to be measured there too, but we had not built a program that it needs. The peers were not run again.
