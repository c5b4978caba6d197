# Congestion control

Superseded by [radio-links.md](radio-links.md) for the rate estimate, the probe and the steering.

Figures are from virtual time unless marked. "The reference" is the reference workload, 100 phones for 40 s, run three
times over with different link seeds. Others come from `crates/lab/tests/transport`.

## The problem

On `city` (8% loss, 120 ms) noq's BBR3 gave tiles a median of 3.8 s, and 618 of 34,549 requests timed out. It also draws
from a random source that cannot be seeded, so no run repeated. The traffic is bursts of a few round trips between
seconds of silence, so a controller that needs several round trips to find the rate never gets there.

## Where it sits

noq checks its window before it writes an ACK frame, if any data is waiting, and it picks a stream when data is written,
not when it leaves. So the controller does not sit behind noq's `Controller` trait. Our layer holds the data and hands
over only what may leave now. The window that noq sees is a gate, shut only to pace retransmissions.

## What it measures

- **The rate at which packets pass the bottleneck, lost ones included.** The radio loses a packet after it has taken its
  time on the link, so this rate has no noise from loss and needs no correction for it.
- **The queue**: the round trip less its minimum and less three times the mean step between samples. Without that
  allowance, in-order jitter looks like a standing queue.
- **Runs of losses**, against the rate of runs among packets that cannot have caused them. A fade is one long run, and a
  policer is many short ones.

## What went wrong on the way

| First guess | What happened | Now |
| --- | --- | --- |
| Steer by the measured queue | It is a round trip old. The queue swung between 0 and 69 ms | Add what has been sent since, less what the link has taken |
| Probe harder after any round without a queue | Jitter ratcheted the rate up. Rides during a burst on `clean`: p99 240 ms, then 215 | Only after the rate has grown by a fifth |
| A first flight of 32 packets | Too short to give a sample when every eighth is acknowledged. Tile p99 886 ms, and 853 with 40. With 64, interactive p99 rose from 193 to 220 | 40 packets, paced |
| Double the rate at the start | The second flight queued up to 50 ms. One lost packet moved that queue under a stranger, in 5 of 1,615 cases | Three initial windows a round trip, then the usual probing: 0 cases, and tile p99 843 |
| Trust the estimate of the radio's loss | False alarms left 6% of busy time under a ceiling. Tile p99 932, and 894 with the test off | Add 1.5 standard errors |
| Packets sent after backing off show the radio's loss | A ceiling set too high taught it that 25% was normal. 26% dropped at a 10 ms buffer | They count only once the ceiling has held, or after three in a row |
| Counting runs is enough | At three times the link's rate a full buffer takes long runs too. 75% dropped | A second test, on the share lost in a round trip |
| noq's verdicts are losses | With 30% reordering, transfers crawled. A packet threshold of 16 fixed that, but cost a download 2 points | noq keeps 3. The controller waits a sixth of a round trip before it believes a loss |

## Sharing

A flow that keeps the queue short yields everything to Cubic. So a lasting queue starts a drain, and if the queue
survives that, a Cubic window runs beside the delay law. A late joiner had 16% against Cubic in a 500 ms buffer until
that window got a slow start.

Taking the drain's round trip as the new minimum handled a longer route at once, but ten phones then ratcheted each
other up to a full buffer and dropped 11%. Nothing cheap tells a longer route from other flows like ours, so a moderate
extra delay is accepted only after 15 s.

Not solved:
- Ten downloads that join one by one see different minimums. On `clean` they often fall back on Cubic and fill the buffer,
  which they share fairly.
- 60 ms of jitter on a link with no loss can pass for a rival, and the buffer fills.

## The second design of the probe

The table above ends with the first design: gains of 1.25, 1.5 and 2 in successive round trips, a first flight of 40
packets, and a target queue of 16 ms. It passed its tests, but on one seed. Over six seeds it did not:

| Least / median / most | First design | Now |
| --- | --- | --- |
| Until 80% of a tenfold rise is used, `clean`, s | 1.4 / 1.5 / 1.7 | 1.0 / 1.1 / 1.2 |
| ... on `city` | 1.4 / 1.7 / 2.0 | 0.8 / 1.1 / 1.8 |
| Our share against Cubic, 30 ms buffer | 0.70 / 0.79 / 0.92 | 0.57 / 0.61 / 0.73 |
| ... 60 to 500 ms, least and most | 0.22, 0.71 | 0.21, 0.88 |
| Ten phones on `clean`, Jain's index | 0.78 / 0.87 / 0.99 | 0.91 / 0.99 / 1.00 |
| ... on `city` | 0.90 / 0.94 / 0.94 (only seeds that passed on `clean`) | 0.85 / 0.99 / 1.00 |
| 150 ms more at 4 Mbit/s, share of the link | 0.80 / 0.93 / 0.95 | 0.86 / 0.92 / 0.94 |
| Seeds of 6 that fail: Cubic (with 30 ms), ten phones, rides beside transfers, longer route, tenfold | 6, 5, 3, 1, 0 | 3, 1, 1, 0, 2 |

What changed, and why:

| Finding | Change |
| --- | --- |
| A step needed two round trips: one to send and one to see | The gain is the cube of the growth since the last queue, up to 2.25, and follows every acknowledgement |
| Cubic could not raise a 30 ms buffer above our own queue, so we never yielded | The target is 8 ms. At 10 ms our share still reached 0.79. Tiles lost nothing |
| With both directions full, the rate swung between 700 and 1,300 kB/s on a link of 1,000 | Rates at a busy bottleneck are averaged over half a round trip. Over a whole one, ten phones fell to 0.88 |
| A sample across the pause after the first flight read 235 kB/s. Across idle seconds one read 1.4, and a ceiling then held it | No sample spans a pause, unless a queue outlasted it. What was delivered overrules a lower estimate |
| On `rural` a dip to 49 kB/s took 15 s to mend: tile p99 7.5 s | With no queue, up to 1.5 times the rate, back to 85% of the last limit. The window's slack is at least a quarter of a round trip. Together, 5.2 s |
| A probe's longer bursts lost runs at a 10 ms buffer that passed for fades: 13% dropped | Bursts are sized by the rate and not the pace: under 2% |
| A queue draining the other way passes for a faster link, and a flow that had yielded overshot | A gain over 1.3 waits until the probe has come back clear, and until past the highest rate known |
| Radio loss passed for a rival's overflow, and hid a longer route for 30 s | Loss over 4% is no sign of a rival |

Tried with no gain: longer samples while a probe is young, and averaging only in steady state.

**The first flight** is the largest cause of late tiles (repair.md), since the link idles until its acknowledgements come.
Tile p99 on `city` was 779 ms with 40 packets, 773 with 64 and 765 with 100. But on a 2 Mbit/s link 100 packets overflowed
the buffer four times as often as 64 (11,784 drops against 2,878, for 300 phones), so it is 64, paced over half a round
trip. A prior from other phones on the same edge would flatter a benchmark in which all links are alike, and was not built.

## The send buffer

noq keeps everything past a hole until the hole is acknowledged, so a lossy download needs over three round trips of
buffer. Share of what `city` can deliver, by buffer: 372 KiB 0.83, 450 KiB 0.89, 520 KiB 0.92, 2,000 KiB 0.95. Copies do
not help, as noq frees only what its own frames delivered. To stay under 1 MiB, the memory of streams that the peer may not
yet open is lent to the buffer.

## Cost

Bursts of 12 ms in place of 6 halve the wake-ups and cost 4 ms of interactive p99. Acknowledging every 16th packet in
place of every 8th cost another 7 ms, and 21 ms of tile p99. We use 7.5 ms and every 8th. Not built: holding an
acknowledgement back to ride with the response, which would save a packet for each small request.

## How much the tests prove

The simulated runs are repeatable but chaotic: a small change of any constant moves a figure by several points. So judge
a change on many seeds, as in the table above, and not by whether the tests pass. Close calls remain:

- Against Cubic, one pairing of ten falls outside a quarter to three quarters on half of the seeds.
- After a tenfold rise on `city`, 5 s of download come near the bar of 0.85, where the send buffer is the limit.
- A ride beside transfers in both directions passes 260 ms on 1 seed of 12.

With the first design, a send buffer 1% larger made the longer-route test pass and two others fail. Searching for a size
at which all three passed would have proved nothing, so that case stayed a stated limit until the controller changed.
