# How is a fleet of 400 edges checked on one machine?

The largest run had 24 edges, 3 ms apart. It could not show a phone that starts in the wrong city, a release that takes hours, or a ledger 100 ms away.
The rigs that existed each had their own idea of a result: the campaign judged doubts and failures in memory, `bench/zones` worked out its figures from CSV, and the audit has its own record.

## The design

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which record and checker? | The lab's histories, with a *conductor's* history of faults and each request's time and edge | The audit's. It keeps every header of every request in Python, and its scenes stop near 50,000 requests |
| Delay between a phone and a far city | A queue in the phones' own process | `tc netem`: the kernel lacks it. A relay process: twice the system calls for every packet |
| Delay to the ledger | `larkwire wire`, the campaign's TCP relay with a fine timer. A cut is SIGSTOP | tokio's timer wakes 1 to 2 ms late, and a payment crosses four times against an aim of 15 ms |
| A lost machine | SIGSTOP, and SIGKILL when it is mended | SIGKILL at once closes its sockets, which tells the others sooner than a power cut would |
| "Payments never stop" | For each new payment, the time until it or a later one *from its city* is confirmed | The longest gap between confirmations. One working city hides 39 dead ones |
| The release's p99 | From its first take-over until its last edge has every shard | Until the old edges exit. That added 30 quiet seconds to a release of 3 |
| The cost of finding the city | All UDP payload of a first launch with one small read | Only the probes and the directory, which cannot be told apart from outside. So the figure includes both handshakes |

The campaign's rules about doubts and failures moved into the checker, so it and the drill share them. `check --seeded` puts 35 faults into a real record, at least one for each rule and each kind of aim.

The audit keeps its own checker. Its scenes compare the order of headers, expire and restore ledgers, and run clients of 0.1.0, none of which the lab's record can say.
Playing them all takes 40 minutes on four cores, which a port would need several times over.

## How many phones fit

The first guess was 15,000 phones on 8 cores, from 130 µs a request on one busy edge. It was wrong by five times. With 72 edges that each get ten requests a second, nearly every packet wakes a sleeping process.
The phones fell 20 s behind in the warm-up, and the run **broke two rules**: 207,113 requests passed their deadlines, and requests failed with no fault. No payment of 46,816 ran twice.
So a drill now adds phones in three waves, until the machine is as busy as it was told.

On 8 cores of a busy machine, with 2,500 phones at 684 requests a second. They keep a twentieth of their tiles, at a tenth of the size, and poll at half the rate.

| Part | Processes | Cores | MiB |
| --- | --- | --- | --- |
| Edges | 72 | 1.31 | 469 |
| PostgreSQL, three shards | 114 | 1.02 | 477 |
| Patroni and etcd | 27 | 0.62 | 833 |
| Gatherers, backends and wires | 36 | 0.46 | 103 |
| Phones | 8 | 1.06 | 273 |

A phone and its share of an edge take about a thousandth of a core, so 100,000 would need about 100.

Two more wrong guesses were about the rig. Each edge's metrics wait for its farthest shard, so asking them in turn took 8 s for 72 edges.
And in that run's release a quarter of the requests began late. We infer that PostgreSQL's logins took the phones' CPU, since Linux gives each session an equal share. The script now gives the ledger cores of its own.

## What it found

Every promise held in that run, over 243,677 requests and 21,658 payments.

| Aim | Target | 72 edges |
| --- | --- | --- |
| In its own city after 5 s; at a later launch | 95% | 99.95%; 100% |
| A first launch's bytes | 20 kB | **31** |
| A payment beyond two round trips, p99: far; drawn | 15 ms | **16; 17** |
| Small requests' p99 in the release, over a calm time's | 1.25 | **3.05**, short of CPU. It was 0.96 and 0.98 with 9 edges |
| Small reads at a lost edge; city; zone, p99 | 600 ms | **834; 1,843; 675**, of 25; 52; 55 |
| Writes with an unknown outcome there | | 10; 0; 25 |
| The longest stop of a city's drawn keys | 1,500 ms | 1,249 |

Every promise also held with 400 edges in 40 cities and 600 phones on 8 cores, over 214,311 requests and 55,103 payments. The release took 83 s, failed nothing, and had 0.89 of the calm p99.
Missed were a launch's bytes (37 kB), the ledger's 15 ms (26 and 24), small reads at a lost edge, city and zone (681, 785 and 611 ms, of 10, 6 and 23), and the longest stop in the lost zone (2,004 ms).
The fullest edge had over four times the mean, but the mean was under two phones.

- An edge needed about 35 round trips to reach a shard. With regions 280 ms apart, a new edge took the ports before it had its far shards.
- Edges dialled a gatherer at its own address, and so passed by the delays. The far payment's aim was then "met" with 0 ms. The checker now fails a wait that is shorter than the map allows.
- Five of nine old edges stayed for the whole `drain_timeout`.
- **With 400 edges and the ledger on three cores, a shard that lost its primary had none five minutes later** (F700). The edges' questions to the standbys took all the CPU, and each election timed out.
  With 162a2685 the same fleet was whole again 34 s after it had lost the zone for 15. After a region's cut, its edges still took 39 s to log in again.
- Two small drills of twelve failed. In one, no UDP port of the shared machine was free for its dials.
  In the other the rule was too strict: a phone that was idle through a city's loss sent a write on its dead connection just after the mending, and rightly got "unknown".

## The audit

All 44 scenes passed on cbce79b with seed 401, on four cores: one at a time for `pressure`, `crowd` and `edits`, and otherwise two or three. Two rules had failed on 05f4e39.

- `deadlines` held, also in the two scenes that had broken it while three shared four cores.
- `nothing_fails` held in that run, but `upgrade-sqlite` broke it in one of six further plays (F543). A payment of a 0.1.0 phone ended as not processed after 11 s of its 30, on `ledger_down`.
  That client gives up at its fifth refusal, and two of the three edges were shut out by the migration. Both programs are released, so only a shorter time with old edges in service helps.

All 44 ran again on 932586a8, which has the directory, the take-over and regions, with seed 402, six at a time on cores that others overloaded. That run **failed**.
Every rule of correctness held, over 537,801 requests and 79,698 payments. One request was 1.0 s late while its phones waited 0.72 s for a CPU, and one payment failed as in F543.

`exact_requests` takes one `early-data: 1` on a GET or HEAD with no key and no body. A second reading, by a model, found that sound: a second mark, another value, or a mark on a write still fails.
It was wider than the manual in one case, a read with `method` in a header's name, and now is not.

## On 32 cores

One run of `scripts/drill.sh full` on 6b70163b, with nothing else running, fitted 12,000 phones. All 14 rules held over 1,151,938 requests and 85,353 payments. [The manual](../docs/reference/performance.md#400-edges-on-one-machine) has its aims.
In the calm time the edges took 7.0 cores and 2.7 GiB, the phones 5.5 cores, and the ledger 3.9.

The small p99 was 4.1 to 5.8 s while a region was cut off or a zone lost, against 459 ms. It counts payments, and those with an app's own key waited 16 to 21 s for their shard. Drawn keys had a p99 of 5.2 s in the lost zone, with one shard in each region.

The excuse for a write on a dead connection was narrowed after a second reading: only an unknown outcome, and only within 11 s of the loss. The write that had broken the rule came 7.5 s after it.
One small drill on four quiet cores then passed, with 12,029 requests, and all 35 seeded faults were found.
