# The baseline

Later versions are measured against the *baseline*, commit `393f68a`: the first whole system, in standard
HTTP/3, with no repair and no compact blocks. One unit test fails at that commit, a sum that fits 30,000
worst-case connections into 16 GiB, because the bound per connection had just grown. It affects no measurement.

## It already has our controller

The plan was to start on one of noq's controllers. Its BBRv3 takes radio loss for congestion, and on `city` the
tiles collapsed. That is no base to measure from, so our controller and scheduler came first, and the baseline is
a harder one than planned.

The reference workload, 100 phones for 40 s on `city`, 34,519 requests, one run each. The machine was busy, which
inflates the waits on real sockets, the first row's most.

| Version | Run on | Interactive p50 / p99, ms | Tile p50, ms | Failed | MB up + down |
| --- | --- | --- | --- | --- | --- |
| noq's BBRv3 (`65a3a7e`) | sockets | 205 / 1,696 | 6,177 | 1,265 | 271 |
| Baseline | sockets | 142 / 872 | 334 | 0 | 262 |
| Baseline | simulator | 137 / 841 | 323 | 0 | |
| The `h3` crate against the baseline's edge | sockets | 148 / 1,169 | 429 | 0 | 303 |

No request was wrong or unfinished in any row. The baseline's median header block was 144 bytes of 1,507 (9.6%),
and its mean 165, with an encoder that simply inserts a field on second sight.

The simulator's waits came within 4% of the sockets' at the interactive p99, so most tuning was done there.
