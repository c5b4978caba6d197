# R42: Standard blocks miss the header bound on ordinary apps

The project's own figures showed it: medians of 11 to 65% of raw on the six apps of `bench/workloads`, against a promise of under 10%.

## What any encoder must send

RFC 9204 can repeat only a whole value. A value that a connection has not carried must be spelled out, in a literal or in an insert, and costs the same in both.
[header_floor.rs](../../crates/lab/examples/header_floor.rs) adds that up, with two bytes of prefix and one for each line. It grants an endless table, no loss, free names and cookies cut into crumbs.
As in all our figures, an insert counts against the request that caused it.

    python3 bench/workloads/generate.py banking > banking.jsonl
    cargo run -p larkwire-lab --example header_floor -- banking.jsonl
    larkwire sim --workload banking.jsonl --standard --link city --loss-percent 5

| Workload (seed 1) | Raw median | Floor | Standard blocks at 5% loss |
| --- | --- | --- | --- |
| Banking | 1,224 | 145 (11.8%) | 161 (13.2%) |
| Marketplace | 1,363 | 150 (11.0%) | 294 (21.6%) |
| Photo sharing | 1,164 | 753 (64.7%) | 753 (64.7%) |
| Scooter rental | 1,214 | 123 (10.1%) | 143 (11.8%) |
| Transit tickets | 1,212 | 142 (11.7%) | 162 (13.4%) |
| Food delivery | 1,364 | 109 (8.0%) | 156 (11.4%) |
| Flood, 30 s at 300 ms | 1,884 | 103 (5.5%) | 172 (9.1%), and 173 with a fixed table of 4 KiB |

**No fix is possible** for the first five: no RFC 9204 encoder gets under 10%. That is what compact blocks are for.

**Open.** For food delivery the floor proves nothing. Room is not what it lacks: a table of 16 KiB gives 146 bytes (10.7%). The floor sends each value once, so it needs a block to refer to
the insert that it causes. Interactive requests are promised not to wait for inserts, and most of this app's are interactive. That may be the gap, but no other policy was tried.

The flood's median meets the bound. A flood that was once measured at 20.9% was not reproduced.
