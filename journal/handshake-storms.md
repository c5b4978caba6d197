# Handshakes in a storm

**Problem.** In `storm --workers 1`, 7,500 phones arrive in 4 s at a worker that is 80% busy. Their p99 [was 6.6 to 7.2 s](cost-of-waking.md#overload-and-storms), against 4.5 in one run of 0.3.0.
A newcomer costs the worker about 550 µs, of which its hello takes 150. So the storm offers 1.8 times what one core can do.

## First the benchmark measured its phones

Four storms at once, on eight cores each of an idle 32-core machine. Newcomers' p99 in s:

| Edge | Phones | Runs |
| --- | --- | --- |
| 0.3.0 | 0.3.0 | failed, failed, 9.6, 13.8 |
| cbce79b | cbce79b | 43.0, 41.6, 11.1, 23.2 |
| 49d4bf41 | 49d4bf41 | 42.8, 41.4, 11.8, 22.9 |
| 0.3.0 | 49d4bf41 | 40.9, 39.0, 24.9 |
| 49d4bf41 | 0.3.0 | failed, three times |

Nothing had changed between cbce79b and 49d4bf41, where we had been looking. And the edge was idle for most of those 40 s. A handshake costs a phone 1.2 ms, the newcomers had four threads,
and phones that fall a second behind dial again. They now get a thread for each core, and the row says when they were short of CPU.

## The cause

A client replaces a dial that has had no answer for a second, if the edge answers its probe. A worker answers probes at once, but took hellos in order and kept them for 3 s.
Once the queue's wait passed about a second, each handshake was for a dial that was gone, and each waiting phone added a new hello every second. So the queue could not shrink.

The storm lies at the edge of that state, which is why one design's runs range from 2.8 to 10.2 s. It ends only because the residents leave. 0.3.0 has the same queue,
but its phones give up after 10 s, which ends the collapse at the price of their calls. Today's wait through tunnels, and so kept it up for 75 s.

An RSA key of 4,096 bits shows it with little load on the phones. 2,000 arrive in 4 s at one idle worker, which needs 10 s for them. Three runs on four cores:

| | Failed calls | p99, s | The edge's CPU, s |
| --- | --- | --- | --- |
| 0.3.0 | 51, 36, 36 | failed | 14, 14, 14 |
| cbce79b, one run on eight cores | 1,461 | failed | 79 |
| 49d4bf41 | 654, 1,512, 1,448 | failed | 79, 79, 79 |
| **The newest first, while the oldest has waited 500 ms** | 0, 0, 0 | 8.3, 8.9, 8.2 | 10.0, 10.6, 10.0 |
| Drop hellos after 400 ms, one run | 0 | 13.9 | 11.5 |
| The newest first after 100 ms, and drop after 700, one run | 0 | 13.0 | 11.3 |

## Each rule

In the test `storms` a handshake takes 20 ms of virtual time. These are the handshakes that it took to serve all phones, in one run each:

| Drop after, ms | Newest first after, ms | 300 phones at 3 times the capacity | At 100 times | 1,000 at 10 times |
| --- | --- | --- | --- | --- |
| 3,000 | never | 3,850, and 214 calls failed | 3,753, and 243 failed | |
| 1,000 | never | 394 | 1,228 | 1,733 |
| 500 | never | 360 | 372 | |
| 300 | never | 365 | 403 | 1,471 |
| 700 | 100 | 389 | 337 | 1,206 |
| 700 | 400 | 381 | 452 | 1,333 |
| **3,000** | **500** | 315 | 336 | 1,027 |

An empty cell had not ended after 25 s of real time. The first cell of the last row was 310 to 315 over 40 runs. We expected dropping early to be best.
Probably a dropped hello comes again, looks new, and is served just as its client gives it up. The rule that we kept has a price: a client that keeps its one dial can wait 3 s and be dropped, where it used to be served after 1 to 3 s.

The storm itself, on eight cores of a busy machine, with [switches](studies/storm-switches.patch) on 49d4bf41. Designs with three runs ran in turn with the first row. p99 in s:

| Design | Newcomers | Residents |
| --- | --- | --- |
| In order | 2.8; 10.2, 5.8, 3.4; 6.5, 4.2, 3.2 | 1.7; 2.2, 2.3, 1.9; 2.3, 2.1, 2.1 |
| Drop after 500 ms | 6.3, 4.6, 4.2 | 2.7, 2.1, 2.3 |
| **The newest first after 500 ms** | 1.5, 2.6, 4.1 | 0.9, 1.7, 2.0 |
| The newest first after 100 ms, and drop after 700 | 3.9 | 2.2 |
| Hellos get half of each turn, not 1 ms | 4.2 | 3.6 |
| 0.3.0 | 3.4 | 1.3 |
| cbce79b, later | 2.2, 1.9 | 1.3, 1.1 |

On [a slower machine](edge-figures-of-0.4.0.md) the kept design took 4.9, 6.6 and 6.5 s, and 0.3.0 in turn with it 5.4, 9.6 and 7.6.

**Wrong guess.** We thought that 1 ms a turn starved the hellos. Turns take 5 to 6 ms in a storm, so that is a fifth of the core. With more, the wait only moves to the socket, which then drops the residents' packets too.

**What is left.** The socket stays full for 2 s, so [a ration](rationing.md) begins, and the residents lose about 31,000 tiles of the storm's five seconds. 0.3.0 has no ration, and they lost 200 to 10,800 requests there.

## The first seconds of an overload

Rush hour at 40,000 requests a second from the first second, on one worker and 16 cores of an idle machine, two designs at a time. Small requests' p99 in s, over four runs:

| Design | First 5 s | Next 5 s | Small refused, % |
| --- | --- | --- | --- |
| **Today's** | 8.0, 6.1, 4.1, 5.4 | 5.9, 4.5, 2.0, 3.3 | 30, 27, 16, 21 |
| Warn phones, which pauses repair, once 2,048 packets have come without a pause | 7.7, 5.0, 3.4, 5.1 | 5.5, 3.2, 1.4, 2.9 | 29, 22, 13, 22 |
| That, and refuse only tiles for 1 s, not 3 | 6.1, 6.2, 2.0, 3.9 | 3.7, 3.4, 0.8, 1.6 | 33, 29, 15, 20 |
| That for 0.5 s, after sitting out 0.5 s of a peak, not 2 | 4.7, 4.8, 1.9, 3.7 | 2.0, 2.1, 0.6, 1.2 | 31, 33, 15, 24 |

None comes near the aim of 1 s, since a phone hears of the overload only with an answer, and by then the socket is full.
An earlier ration also refuses peaks that would have passed. In `cold --workers 1 --phones 1875`, the last design failed 69, 73 and 74% of the requests, and today's 0, 75 and 0%.
The warning alone failed none there, with a small p99 of 2.9, 2.1 and 1.8 s against 1.7, 1.5 and 2.1. None was kept.

## A launch with its tiles

In `cold --workers 1`, phones connect within about a second and each sends 17 requests. On eight cores of a busy machine:

| Phones | Design | Failed, % | Small p99, s |
| --- | --- | --- | --- |
| 1,875 | In order, nine runs | 0 | 0.8 to 1.7 |
| | The newest first, nine runs, of which three had no partner | 0, but 73 and 75 in two | 0.8 to 2.1 |
| 2,500 | In order | 81, 77, 79 | 1.6, 1.2, 1.5 |
| | The newest first | 82, 81, 74 | 2.9, 2.0, 1.7 |
| 3,500 | In order | 82, 82, 82 | 2.5, 3.5, 2.8 |
| | The newest first | 82, 82, 82 | 3.8, 3.4, 2.5 |
| 2,500, later | 0.3.0 | 0, 0, 0 | 2.0, 3.3, 2.9 |
| | The newest first | 0, 79, 82 | 1.3, 2.9, 2.7 |
| | That, and every peak is sat out for 5 s | 0, 0, 24 | 1.3, 3.0, 3.1 |
| 3,300 | The newest first | 82, 81, 82 | 2.2, 3.3, 3.8 |
| | That, and [a peak that follows a storm](studies/storm-patience.patch) is sat out for 5 s | 81, 79, 82 | 3.4, 2.4, 3.7 |

So taking the newest first lengthens the tail of a burst that would just have cleared in order. We pay that to end the collapse.

The failures are tiles that a ration refused, and **0.3.0 served a burst that today's edge does not**. More patience moves that limit by less than the machine's own drift: in four more runs with 2,500 phones, neither design failed any.
At 40,000 requests a second its first 5 s had a p99 of 1.8, 1.1 and 6.1 s, against 2.5, 1.5 and 4.0. It was not kept. A ration that keeps the tiles which already wait was not tried.
