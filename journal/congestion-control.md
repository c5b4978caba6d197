# Congestion control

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
- In a 30 ms buffer Cubic gets 10 to 15%. It backs off at one loss, and our test needs several.
- Ten downloads that join one by one see different minimums, fall back on Cubic, and fill the buffer. They share it fairly.
- 60 ms of jitter on a link with no loss passes for a rival, and the buffer fills.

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

The simulated runs are repeatable but chaotic: a small change of any constant moves a figure by several points. Across the
last dozen versions, ten phones on `clean` had a Jain's index from 0.67 to 0.99 (the test wants 0.9), a late joiner had 22
to 40% against Cubic in a 500 ms buffer (25), and the slowest ride beside transfers in both directions took up to 285 ms
(260). The window's slack is 40 ms, at which all pass; at 35, 45 and 50 ms one or two failed, once the outage test. Read those three as close calls.

## Three tests sit close to their bars

The gentler start (`34c461c`) moved one case of the longer-route test, 4 Mbit/s with 150 ms more at 8% loss, to 0.797 against a
bar of 0.8. The send buffer is the ceiling there: 300 KiB gave 0.88, and 4 MB gave 0.94. The 1 MiB bound has room for little more.

| Send buffer | Longer route | Ten phones on `city`, Jain's index (bar 0.9) | Tenfold change of rate |
| --- | --- | --- | --- |
| 252 KiB, which runs | fails in that case | 0.94 | passes |
| 255 KiB | passes | 0.88 | fails |
| 263 KiB, with 8 KiB less for queued instructions | passes | 0.88 | passes |

A 1% change should not matter, so these runs are chaotic and the last two tests pass with little real margin. Searching for a size at
which all three pass would have proved nothing. The size stayed, and that one case is a stated limit.
