# Longer bursts and fewer acknowledgements

**Problem.** On whole trips over `city` an answer of 48 kB was 9.5 sends and 7.6 datagrams in, and a send costs the kernel about 8 µs whatever its length.
[An earlier rule](cost-of-whole-trips.md#long-trains) for longer bursts was withdrawn, since it passed the policer's test only by lying beyond that test's loads.

## The test came first

`citizen::loads_of_any_size_...` sends loads of 160 kB to 2.6 MB through buckets of 16 kB to 1 MB and through a 10 ms buffer, with three seeds each. Percent dropped:

| Bucket, and load | Bursts of 7.5 ms | 16 ms on any steady link | 16 ms unless their ends are cut |
| --- | --- | --- | --- |
| 200 kB, 320 kB | 3.2 | 5.0 | 3.2 |
| 500 kB, 800 kB | 4.6 | 7.0 | 5.3 |
| 500 kB, 1.3 MB | 6.6 | 10.1 | 6.8 |
| 500 kB, 2.6 MB | 5.3 | 7.4 | 5.2 |
| 1 MB, 2.6 MB | 5.8 | 7.1 | 6.2 |

Short bursts already drop over 5% in some cells, so the test allows 7.5% in a cell and 5% over a link's six loads. The middle column fails it.

Long bursts drop more at the same rate because the test for congestion counts *runs* of losses, and a policer takes one run from each burst. But those runs have a mark: they end
where the burst does. `congestion/tail_drops.rs` counts that. Three cut bursts in a row bring the short ones back for a minute. On `city` false alarms add 0.1 sends an answer.

## The rule

A server sends bursts of 16 ms while the link is steady, and lowers its target queue by half of what they add. In the simulator, with 200 phones:

| | Sends, datagrams in on trips | Small p90 / p99 in rush hour, ms | Tile p50 / p99 on trips, ms |
| --- | --- | --- | --- |
| Before | 9.5, 7.6 | 155 / 183 | 925 / 2,963 |
| 16 ms | 6.4, 7.6 | 161 / 185 | 930 / 2,978 |
| And the lower target | 6.1, 7.6 | 155 / 184 | 929 / 2,978 |
| **And sparse acknowledgements** | 6.1, 5.5 | 155 / 184 | 931 / 3,015 |
| 24 ms and the lower target | 5.3, 7.6 | 154 / 184 | 931 / 2,970 |

Over five seeds of rush hour, mean small p99 moved by +1% on `fading`, +4% on `rural` (all from one seed), +2% on steady LTE and +3% on the highway. Tile p50 rose by 0 to 2%.

Each condition has a reason that we saw:

| Without | What happened |
| --- | --- |
| The limit of 16 ms | At 20 ms, 11 of 1,347 lost packets delayed other streams past the isolation test's allowance |
| Waiting until probing has ended | 0.25 fewer sends. But a probe ignores the target queue, so nothing makes up for the bursts, and one such loss spread |
| Five bursts in a round trip | On a path of 1 ms behind a slow policer it sent 2.08 times the rate, against 1.52 |
| A rate near the load's peak | Ten phones on one link kept a queue of 140 ms in 2 of 16 seeds, and never with the condition |
| Only servers | One of 300 uploads took 1.52 s to recover from a fall of the MTU, against 1.22. A phone gains little anyway |

## Acknowledgements

With 8% loss, a quarter of the datagrams that came in only reported a gap. Now, while three windows or more wait on a steady link, the server asks for one acknowledgement in 12 packets and none
for a gap. It is an ordinary ACK_FREQUENCY frame, so released phones follow it.

| Policy | Datagrams in | Tile p50 / p99 | |
| --- | --- | --- | --- |
| Always one in 16 | 6.3 | 928 / 2,980 | It broke isolation, and a busy phone's waits |
| Always one in 16, and no gaps | 4.3 | 956 / 3,062 | The last losses of each load are found late |
| The same only in a backlog | 4.9 | 941 / 3,013 | |
| **One in 12, in a backlog** | 5.5 | 931 / 2,986 | |

## A fault that it uncovered

`it_follows_a_rate_that_changes_tenfold` dropped 7.2% on one seed. The old code did the like on 1 seed of 30, and dropped some on 6. After the rate falls the buffer overflows, and the sampler counted
the dropped packets as having passed: it read 774 kB/s on a link of 100, and flooded the link twice more. The cap for that applied only after backing off. It now also applies while the queue is long,
and none of the 30 seeds drops anything. By itself that moved small p99 on five recordings by -3 to +3%.

**Wrong guess.** We first took each failure among the transport's tests for a shifted sequence of losses. Running 16 to 30 seeds of each showed that two were real.
