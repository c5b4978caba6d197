# What did the fixes cost?

We ran `bench/scale/scale.py cpu` on c16994b and 6e69b3b in turn, three times, on an otherwise idle machine with 32 cores. These are the
edge's µs for a request in each run. No request failed. We did not separate the fixes. The likely main cost is that each PUT takes a new
backend connection, and then [a probe](bug-F272-writes-hold-connections.md).

| | c16994b | 6e69b3b |
| --- | --- | --- |
| All, no loss | 91, 78, 88 | 122, 127, 109 |
| All, `city` | 160, 146, 159 | 200, 219, 180 |
| Small, no loss | 238, 211, 221 | 371, 386, 321 |
| Small, `city` | 400, 367, 398 | 578, 585, 509 |

Our try at the replicated ledger failed. We gave `bench/ledger/run.py --edges 40 --rate 5000 --keys 100000 --seconds 12` only 70 s, and
it printed no waits on either commit. It did give a record's size: 445 bytes at c16994b and 577 at f6da2dc. In the third run of
f6da2dc, PostgreSQL ended the benchmark's session "because of crash of another server process". The earlier runs had been cut off on
that machine, and no log was kept, so the cause is not known. What `remote_apply` costs has not been measured.
