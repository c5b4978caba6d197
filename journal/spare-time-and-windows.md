# Bulk in spare time, and a window in place of shares

This replaces the two shares of [losing-an-edge-at-peak.md](losing-an-edge-at-peak.md). Its line of pans stays. [A later entry](overload-at-equal-load.md) finds the cause of F2441, and that the comparisons here were not at equal load.

**Problem.** Whole trips past the peak had a small p99 of 14 s. At ten times the peak, payments waited 21 s and some failed (F2441). Fleets that retry at once stayed bad after the cause had gone (F2442).

## Where the time and the socket's room went

We counted each stage of a round, and each packet that phones sent by its reason. The workers had a third or a quarter of a busy core.

1. **A tile costs most after its start.** The controller started up to 128 in each round that kept up. On whole trips it started 1,787 in half a second, and was then late for 19 s.
2. **The first three tiles of each unmarked pan** were 30 to 45% of the interactive starts, and each costs several rides. So the share of small requests fell to its floor of 15%, and rides waited for it.
3. **A small request is about nine datagrams** on `city`: its copies, and the acknowledgements of its response's copies. With one copy it is about four, and with none two and a half.
4. **A late edge is flooded by its own phones.** One whose acknowledgement is 45 ms late suspects a dead edge, and sends about 30 pings in the next second. At the onset of a flood 2,500 phones sent 46,000 packets a second, of which 5,800 carried new data.
5. **Reading is the limit.** On the machine of the tables a datagram costs about 35 µs with its visit, so a worker reads 15,000 to 30,000 a second. At ten times the peak that is two to four for each phone.

## The design

| Part | What it replaces |
| --- | --- |
| While time is short, connections with bulk data take turns after packets and small requests. No pan starts while they wait 25 ms | Starts that cost nothing until it was too late |
| At a full edge a phone sends one tile of a pan. The edge paces those scouts, and starts the rest of their pans first | The share of phones that may send tiles, with its four gains |
| Under a ration a phone has a window of interactive requests, which slow answers narrow to one | The share of small requests, whose leftovers waited until it was 100% again |
| The frame RATION goes to every connection as a ration begins. It cuts copies to one and slows pings. Payments are exempt | A header that most phones no longer got |
| At a full edge, an unmarked request whose like have made a burst waits 60 ms to see whether it leads one | |
| A stale pan waits 20 s, and not 10 | |

A window needs no gain: no more requests come than are answered. What is left to decide is when a ration begins and ends.

## Each change's gain

One worker on a whole core, in builds side by side. Its peak was 6,000 answers a second in rush hour, and about 3,600 on trips. These rows are one run each.

| | With all | Without it |
| --- | --- | --- |
| Trips at three times the peak: small p99 before a stall; after it | 1.5; 0.9, and 1.0; 1.1 | the old controller: 15.5; 17.9, and 8,262 failed |
| The wait for a burst's siblings | 1.0; 1.1 | 4.1; 2.4 |
| Fewer pings in a suspicion | 1.0; 1.1 | 1.7; 1.3 |
| Turns for bulk data | 1.0; 1.1 | 1.0; 1.3 |
| Rush hour at three times the peak: answers; payments' p99 in the first 8 s | 104 to 117%; 0.4 to 0.8 | the old controller: 87 to 90%; 0.7 to 2.1 |
| One copy under a ration, against none | 104%; 0.38 | 100%; 0.55 |

On trips at about 1.5 times the peak, three runs each, turns for bulk data give a small p99 of 0.52 to 0.59 s, against 0.56 to 1.67 without. [The manual's table](../docs/reference/performance.md#overload) is from the same machine and hour.

## The model

Its phones now have scouts and windows. Its bounds are the same, and two exemptions are gone: payments are checked at any depth, and tiles in fleets that all retry at once. Seeds 0 to 499 passed, and so did the fleets of that last kind among 2,000, with a pan's deadline at 30 s. At 20 s, those of the first 500 pass in CI. It has no turns for bulk data and no suspicion, and it passes floods that the real programs do not.

## What failed, and wrong guesses

- **We took the model's word for ten times the peak.** It passed, and so did a third of a core, with no failed payment. On a whole core, 7,100 phones under a ration still sent 9 to 11 packets a second each, and 5,129 payments failed against the old controller's 2,684. Leaving out the copy, the announcement or the slower pings changed little: 4,773 to 4,975. Without the halving of small starts it was 3,794.
- **We then bounded each phone to one flight a second** ([patch](studies/one-flight-at-a-time.patch), against e571aa28). It gained nothing: 7,372 to 7,545 payments failed at a higher peak, against 0.5.0's 4,380 to 4,985. So the packets come from something that it does not bound. We suspect new dials and probes, and phones with a payment open, which are exempt. We did not count them on that machine.
- **A window of one from the start** gave a small p99 of 1.4 to 2.9 s at three times the peak, since one lost packet held up a phone's next rides. It starts at four.
- **A fixed 48 small starts for 256 datagrams** left the wait in the socket, where payments cannot pass it. Half of the arrivals moves it to the line. Halving those of clients with no window only wasted reading, and failed the model's seed 449.
- **Followers that left when their scout was late** brought a worker down again 11 s into a flood. They now count as shed.
- **Treating a prompt retry as stale** ([patch](studies/retries-count-as-stale.patch)) left 7 of the model's first 500 seeds bad. The refusal at 10 s was itself the load, and a longer wait needed no new rule. At 30 s it met a connection's own default limit, so the edge's refusal came too late.
- **A worker that went idle after a strained round said "full" until its next one.** The seeded simulation found that once the gauge showed it.
- **Over TCP, the question that precedes a payment counted as a tile** (F2771), as every read with no priority did. Only a GET or HEAD does now.

## What stands in the way

- **Ten times the peak is worse than before this design** (F2441). The worker read about 14,000 datagrams a second, and its socket dropped 50,000 to 75,000. The next step is to count those by their reason on a whole core, and to drop the halving while the socket overflows.
- **A loss with a stall is not calm in 5 s.** On whole cores, two edges given the phones of three at 73% are over their peak, and answer 76 to 88% of what the three did. Copies of small requests are about two thirds of their datagrams. After a stall of 1.5 s they need 1.8 s to catch up.
- **Not run:** third parties' 7,500 cold phones, whose run passed its 30 s limit, and a loss with no stall.

## `route_busy` on 400 edges

This is from reading, and was not reproduced. That run's `--cache` made a second route, so tiles had 512 of the backend's 1,024 places. The old controller started thousands at once at a backend of one thread, on hosts that took up to 58% of the time. The pool gives its longer patience only to reads that the app has marked `u=4` or more, and those tiles had no priority. So 250 ms with no free place refused them. The first run had no such bursts, since 0.5.0 shed them. The pool still does not heed the client's guess.
