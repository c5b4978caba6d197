# Jitter is no queue

**Problem.** On `jittery`, which is `city` with up to 40 ms of jitter each way, the link stood idle for a third of a screen. A screen's p99 was 4.2 s, against 2.9 on `city`.

The link delivers in order, as a radio does. So a late packet holds up those behind it, and packets 1.4 ms apart all take about 31 of the 40 ms. A lone packet sometimes takes 2 ms, and sets the minimum.
The controller allowed 2.5 steps between samples for jitter, which came to 16 ms. It took the rest for a queue, slowed down, and then measured its own pace as the link's rate.

All figures are in virtual time, on whole trips. Those of the options are ratios to the old controller, on the tuning apps with 60 phones and one seed, so 3% is noise and 6% in the last column.

## The baseline

The controller had changed since 0.5.0, so that one lost packet no longer changes how a burst is paced (F1084), and had never been timed beside it. Over five named links and five recordings, with the held-out apps
and two seeds, small requests' p99 was 0.999 of 0.5.0's and tiles' 0.998. No link was more than 2.1% worse on either. There was no loss to mend.

## Options

| Allowance for jitter | `jittery`, screen p50 / p99 | Connected small p99: `city` | `steady-city` |
| --- | --- | --- | --- |
| 5 steps, like the study's prototype | 0.75 / 0.77 | 1.04 | 1.09 |
| 3 × step² / packet spacing, which fits uniform jitter | 0.70 / 0.73 | 1.27 | 1.29 |
| The same from the steps that turn back, as a queue's do not | 0.76 / 0.84 | 1.12 | 1.15 |
| 3 steps between lone packets | 0.81 / 1.00 | 1.00 | 1.07 |
| **The least average delay of dense packets,** plus 2 steps | 0.71 / 0.72 | 0.99 | 1.03 to 1.12 |

Steps cannot tell jitter from the sawtooth of the sender's own bursts, or from a radio's changing rate, so every estimator that scales them lengthens real queues.
Lone packets can, but a first screen has none, and first screens are the p99.

The chosen one compares like with like. A load begins on an empty queue, so the least delay that a run of dense packets has had is the path's own. Steps only bound it.
[studies/link-use-switches.patch](studies/link-use-switches.patch), which applies to 7e8e10b5, has the others.

## What the transport's tests then found

No test was loosened. Three failed, and each showed something real.

| Test | Cause | Change |
| --- | --- | --- |
| Against Cubic in a 30 ms buffer we took 0.77 of the link | The estimator added about 5 ms on a link with little jitter | The first 8 ms are left out, as the target queue makes up for them. The margin is 3 steps. Our share is 0.65, and was 0.61 |
| Ten phones filled the buffer, and dropped 23% | Each newcomer took the others' queue for hold-up | Packets hold each other up only if they are closer together than a step. Over 12 seeds no run kept a long queue, against one before |
| A light load waited 0.9 s once losses began | F1390, which struck one seed in a hundred, had moved to one of the test's sixty | Fixed, below |

F1390: a sender of 5 kB every 100 ms was light only while it offered under a quarter of the link's rate. But such a trickle measures that rate at anything from 130 to 680 kB/s, and repair doubles what it offers.
It then backed off to what it had happened to deliver. Now a sender that has run dry, and has sent under half an initial window since the lost packet, is light whatever the rate. None of 1,000 seeds fails.

Those two changes cost part of the gain: the p99 went from 0.72 to 0.76. A margin of 3.5 steps gave 0.74, but 1.5% more on small requests' p90 on steady radios.

## Result

On the held-out apps, with 100 phones and three seeds, a screen on `jittery` takes 0.72 of the time at p50 and 0.79 at p99. That p99 is 1.27 of the report's floor, which has no loss or handshake, and was 1.61. By the study's floor, which has both, it is about 1.20 against an aim of 1.15. On `city` it is 1.16 of the report's.
The rest is first screens, in which the least delay is taken while the flight is still sparse.

Small requests' p99 there is 1.01 of what it was, and that of connected phones 1.07. On the ten recordings, with 120 phones and three seeds, this change and [the new start](careful-resume.md) together gave:

| | Geometric mean | Worst |
| --- | --- | --- |
| Small requests' p90 | 1.016 | 1.03 |
| Their p99 | 1.013 | `fast-driving` 1.09, `verizon-lte` 1.04, `steady-city` 1.03 |
| Those three over nine seeds | | **1.045**, 0.99, 1.029 |
| Tiles' p99 | 0.98 | 1.00. `fast-driving` has 0.91 |

So `fast-driving` misses the limit of 3%. Its uplink crawls, and a phone runs this estimator too. Keeping it to servers is the next thing to try.

**Wrong guess.** We expected the quadratic law to win, since it predicted the lab's delays well. It fitted the emulator's uniform jitter, and nothing else.

## A second look

Two misses were left: 1.27 of the floor on `jittery`, and `fast-driving`. [studies/jitter-switches.patch](studies/jitter-switches.patch), which applies to 6b145670, has these switches. The figures are on the tuning apps.

**`fast-driving` was not the estimator.** Keeping it to servers changed no figure at all, and turning it off did not help. Over six seeds of 120 phones, every variant's small p99 lay between 1.01 and 1.03 of the old rules',
and so did that of 0.5.0 itself. That p99 is 2.2 s, and depends on which requests meet the link's stalls. So the 4.5% was mostly within what this measure can tell.
With the changes below, on the held-out apps, it is 1.031 of 0.5.0's over six seeds, and 0.997 over 24, which include those six.

| Each by itself, on `jittery` | Screen p99, over the last section's | |
| --- | --- | --- |
| A margin of 4.5 steps, and at most 12 | 0.95 | With 4 steps and a faster first window, small p99 on `steady-city` was 4% worse |
| A first window that is paced a third faster | 0.97 | Small p99 on `city` 5% worse |
| A first window that is paced by the least round trip | 0.98 | A policer then drops 5.4%, over the tests' limit of 5% |
| A first round of at most 130 ms | 0.97 | That is just this link's rate, so it was not taken |
| Steeper first probes, no hold-up in the first rounds, a wider window, no caution at a burst's start, no making way | 0.99 to 1.02 | |

What a wider margin costs on `steady-city` comes from the swings of its rate, which pass for jitter although the target queue already allows for them. So hold-up is now forgotten while the rate swings. That took the cost there from 1.06 to 1.02 of the old rules'.
Taking the hold-up off the extra queue did less (1.05), and so did forgetting it on a link that stalls.

A margin of 4 steps then failed the test that a lost packet delays no other stream, on a link with no jitter: the sender's own bursts passed for more hold-up. So the first 16 ms are left out in place of 8, and the margin is 5.5 steps.
That allows less than before for slight jitter, and more for heavy.

On the held-out apps a screen's p99 is 3,150 ms, from 3,270. That is 1.24 of the report's floor, and about 1.17 of the study's. The margin of 4 steps had 3,080.

**What stands in the way.** `city`, with a quarter of the jitter, is at 1.16 of the report's floor, which has no loss and no handshake. In a trace of a first screen, the link ran at three quarters of its rate for the first 0.4 s, and was nearly full after that.
Each faster start that was tried costs small requests or a policed link.
