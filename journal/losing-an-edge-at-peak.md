# Losing an edge at peak

This replaces the shedding of bursts in [overload.md](overload.md), and the ration of [rationing.md](rationing.md). Its own shares have since given way to [a window](spare-time-and-windows.md).

**Problem.** With three edges at 69% CPU or more, 0.5.0 often stayed in a bad state after one was lost: tiles' p99 at 6 to 17 s, ten times the retries, and workers
half idle. A worker that was merely full took 512 waiting packets for lateness. Its ration was all or nothing for tiles, and paused repair. Each shed request went to
the other edge. The phone and the edge also disagreed about which requests were tiles.

## Options

| Design | Result | Kept |
| --- | --- | --- |
| Queue tiles, with no ration ([patch](studies/tiles-queued-without-a-ration.patch), against 0.5.0) | Cures the loss. At three times the peak, payments' p99 is 9.4 s against 1.7 | the queue |
| Tell phones a share of tiles in a new header | 0.5.0's phones would not heed it. On paper only | no |
| **Connections take turns without the old header** | A share with no new protocol, which old phones keep too | yes |
| Strictly newest first | A pan that meets a short queue waits out its whole busy period. On paper only | no |
| **In order while fresh, and then newest first** | At about 100% load, tiles' p99 was 2.3 to 2.6 s with pans fresh for 2 s, and 5 to 11 s with 1 s. One run each | 2 s |
| The share of small requests steered by the length of rounds, as before | Tiles that start lengthen rounds. After a stall it held back 53% of rides while payments took 0.6 s | no |
| The same by delays of 0.4 s, rising by 0.3 a second | On whole trips at 1.1 times the peak, 30% of small requests waited for up to 26 s, with 12% idle | no |
| **By delays of 1 s with no handshake waiting, rising by 1 a second** | See "After those runs" | yes |
| Lower that share only while the socket is not shrinking | In the model, the same 11 of 100 seeds missed the tight bounds | no |
| A ration after 1 s of lateness | It fired while a worker caught up after a stall, and tiles then took 9 s where they had taken 1.5 | 2 s |

Each change's gain was not measured by itself, beyond these rows.

**Phones** move whole, and only to an edge whose probe shows a load of 80% or less. Over TCP no probe passes, so a few requests still make the detour. Two exact counts in
`retries.rs` changed with that: a phone now tries one request after a move (66 for 65), and its five prompt retries stay at the first edge (125 for 120).

## The model

`crates/server/src/controller/model.rs` closes the loop over three workers and their phones. It found:

- A line that was full by bytes before any pan was old never said "full", so phones never left it.
- Under a small share, responses are rarer than the ration's life, so it lapsed and whole pans came.
- Rides that were all released at a share of 100% started the next ration. They now follow one for each new ride.
- Tiles that had waited pushed newer ones out. They now follow only an answer that does not say "full".

Its first phones copied each late request, and retried each tile in a packet of its own. That was harsher than any real client, and we changed the model.

The bounds are tight up to three times the workers' capacity: calm in 5 s plus the time to serve what was saved up. Deeper overloads missed those in 11 of 100 seeds, and get 35 s.
One seed of 400 missed that too, at ten times. With the last change to the ration, seed 72 of the first 100 has payments at 1.55 s, over its bound of 1.5. **One state outlasts its cause.** If every client retries at once and heeds no ration, tiles at a worker over 65% full can
wait for a minute after a flood. Small requests are on time meanwhile.

## Measurements

`bench/scale/at_peak.py` on a quiet machine of 32 cores, with rush hour on `city`. Each pair ran at the same moment, each build with its own phones and at its own measured load.
Figures are ranges over the runs. These are of the design in the seventh row above, with the rule about handshakes yet to come.

**A loss.** Three workers had a third of a core each. Over 4 s the CPU that is measured swings widely, so "70%" was 58 to 74 and "85%" was 73 to 94. p99s are in seconds, from 2 s after
the fault until the return. Some rows of 70% were lost with their output, and in two runs a killed edge could not get its port back.

| | Runs | Small p99, 0.5.0; new | Tiles' p99 | Calm after, s | Retries, thousands |
| --- | --- | --- | --- | --- | --- |
| Kill or freeze at 70% | 3 | 0.26-0.28; 0.23-0.28 | 0.84-0.85; 0.83-0.90 | 2-4; 3-6 | 1.0-1.7; 1.3-1.5 |
| With a stall | 4 | 0.52-0.70; 0.45-0.74 | 1.5-2.0; 1.5-2.7 | 4-6; 4-7 | 1.9-3.2; 2.8-4.1 |
| Kill or freeze at 85% | 6 | 0.28-0.66; 0.29-0.41 | 0.9-1.9; 0.9-2.1 | 3-11; 3-7 | 1.6-4.1; 2.0-3.6 |
| With a stall | 6 | 0.69-0.99; 0.45-0.99 | 2.4-12.3; 1.9-12.0 | never in four; 5-11 | 4.5-24; 3.9-7.8 |

The new build was calm within a second of every return, and 0.5.0 within 4 s. At 85% with a stall, the pans of the first 2 s waited up to 13.5 s against 5.5: that is the price of newest first.
About 200 rides fail in each run of either build, since a write with no key that is caught at the lost edge is never repeated. They also count against "calm".
We had expected 0.5.0 to tip at 70%, as it had in the study. Here it did not: CPU grows more slowly than load, so half as many phones again took only 75 to 91%.

| Three runs | 0.5.0 | New | New edge, 0.5.0's phones |
| --- | --- | --- | --- |
| 7,500 cold phones at four workers: small p99 | 1.8-2.4 | 1.4-2.0 | 1.6-2.1 |
| Their tiles' p99 | 7.4-8.0 | 4.7-5.8 | 4.9-5.6 |
| KiB a phone | 91-105 | 118-129 | 120-123 |
| 1,875 stock phones at one worker, on a busy machine: small p99 | 3.7-5.0 | 3.4-3.6 | |
| Three times the peak, half a core: answers, % of the peak | 66-114 | 75-105 | 74-78 |
| Payments' p99 once settled | 1.2-1.5 | 0.7-1.4 | 0.9-2.1 |
| In the first 8 s | 1.6-3.3 | 2.0-4.5 | 2.4-4.5 |
| Rides answered in 3 s, % | 97-100 | 66-100 | 64-94 |
| Whole trips that fill a worker, from 5 s after a stall: small p99 | 4.0-12.5 | 0.6-3.1 | |
| Their retries, thousands | 23-35 | 4-7 | |

No storm failed a request, and three times the peak failed no payment. The new build's phones were short of CPU on whole trips.

**Ten times the peak is missed, by both.** In one run each, payments' p99 was 15 to 21 s, and 401 failed against 0.5.0's 1,475, with phones that were short of CPU. On a third of a core, 4,400 phones made the socket drop 25,000
datagrams a second, and a ration of 3% changed nothing. A ration holds back requests, but what comes then is retransmissions and pings, about six a second from each phone. And a ration travels on
responses, which most phones no longer get. The next step is a frame that tells every connection at once, and slows its pings.

**The beat** grows from 2 to 4 ms between 60% and 80% load. An earlier study put 4 ms at 12% of the CPU and 12% of small requests' p99, and we did not measure it again. It lowers the CPU that shows, but
hardly the peak: a full worker never rests, and batches by itself.

## After those runs

Two more trials showed that the share of small requests fell too readily.

- **A storm on a sixth of a core.** 750 cold phones send rides, and 500 of them unmarked tiles. On 0.5.0, 12 to 16% of the rides of phones that panned waited over 5 s, against 0 to 1% of the
  others'. We had closed that gap the wrong way: 13 to 22% against 6 to 15%. The worker was late for its handshakes, and held back 68% of rides for them. With no ration of small requests it was 0.4% against 0.
- **Whole trips at 1.1 times the peak** held 30% of small requests for up to 26 s, and payments too. A payment whose key the client draws had no key yet when it was classified, so it was rationed like a ride (F2440).

So the share now falls only after a second without catching up, and never while handshakes wait. It rises three times as fast. On a busy machine, with no old build beside it:

| | Result |
| --- | --- |
| The storm, two runs | 8.3% against 5.4%, and 0.6% against 1.4% |
| Whole trips, 3,000 phones, one run | small p99 0.82 s, payments' 0.71 s, tiles' 10.5 s |
| 3,800 phones, with the core never idle, one run | small p99 **13.8 s** at a median of 0.32 s, payments' 1.2 s, tiles' 30 s, and no failure |
| Three times the peak, a quarter of a core, one run | 89% of the peak's answers, payments' p99 1.3 s, and 92% of rides in 3 s |

A ride that a ration holds back still waits until the share is 100% again, which is what keeps a phone to its share. Our reading of the third row is that the first three tiles of each pan, which count as
interactive, take the time of rides. We did not measure that. The tables above were not made again.
