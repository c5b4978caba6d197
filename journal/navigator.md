# One state machine decides where a phone is connected

## The problem

Ten files decided it: a supervisor, a race of dials, a failure detector, a balancer, a watcher of draining links and others. Each was a
future, and they spoke through cancellation tokens, watches, shared locks and sleeps. Nothing could say what state a phone was in. A detour had a
second supervisor, the end of a silence was found by polling every 5 to 50 ms, and each fault of the network that we met needed a new future
and a new flag. Second networks and a directory of edges would have crossed all of them.

## The design

`client/navigator` has no I/O and no clock. Each turn it is given the *vitals* of every open link and any events, and it gives actions and
one time to be called again. A task for each route (`client/route/driver.rs`) does the I/O.

| Choice | Instead of | Why |
| --- | --- | --- |
| Vitals are a snapshot, read at each turn | An event for each change of a link | A link changes with every packet, and the navigator needs to look only when a timer is due. No event can be missed or come out of order |
| A part asks `is_due(time)`, which also sets the next turn | A `poll_timeout` in each part | The condition and its timer cannot drift apart |
| A link that no part lists is released | An explicit release at each transition | It is what dropping a future did. No transition can leak a dial |
| One prober for a route | One for each search | An echo is news for all: it ends the offline state, and shows that a left edge lives |
| A detour is a second lane, which lingers 10 s | A second supervisor that ends with its request | Where all edges refuse, each refusal cost a handshake |

A candidate is an address, a network and a transport. There is one network at a time, with a record of what it does to UDP. A second
network needs a record for each, and a directory needs only to feed `Edges`.

The rules of [the detector](failure-detector.md) and of [the choice of edge](edge-choice.md) were carried over, not retuned. At the first run 147 of the
148 tests of the client passed. In virtual time, where timers' jitter is not seeded (one run before, three after):

| | Before | After |
| --- | --- | --- |
| Small requests' p99 at a killed edge, s | 0.53 | 0.53, 0.54, 0.53 |
| At a paused one | 0.53 | 0.55, 0.54, 0.55 |
| At a deaf one | 0.54 | 0.55, 0.54, 0.55 |
| With a backend of 100 ms | 0.75 | 0.75, 0.74, 0.71 |
| PUTs that end as unknown at a killed edge, of 4,463 | 330 | 235, 236, 225 |
| Small requests' p99 on the generated `subway`, s | 3.40, 3.42 | 3.43 to 3.78 |

The earlier figures of a paused or deaf edge ranged from 0.53 to 0.55. `subway` may be up to a tenth worse: a read that waits out a stall in
the client needs a round trip more than one that waits in the radio's queue.

## Offline

A silence limit of 10 s failed requests whose deadlines were far off. But it was also the only end of a write at a dead edge. So it became two rules.
While nothing answers, a request waits. Once others have answered for 10 s and its own link has not, it fails, as it did.

What to send meanwhile, on `city`, with the wait for the first answer after 15 s (100 phones):

| While offline | Packets a second | p50, s | Worst, s |
| --- | --- | --- | --- |
| 0.3.0: every request goes into the link | 18 | 0.30 | 0.64 |
| Requests are held, and only QUIC's own pings leave | 12 | 0.51 | 1.33 |
| The same, with a ping and one probe every 160 ms | 14 | 0.50 | 0.69 |
| The same, and a new read goes ahead every 3 s | 16 | 0.32 | 0.56 |

We guessed that QUIC's pings would do. But losses come in runs of packets, so the time to get through a run is set by the rate of packets. With one probe
at a time the worst wait after all edges restart rose from 1.0 to 1.44 s, so probes went back to two every 200 ms, with one ping. The radio is
therefore hardly quieter in packets than it was. They are all short, at about 1 kB a second whatever the app asks, and the tiles wait where they can be reordered.

## Paths that pass a handshake

| The path drops | How it shows | What happens | 100 kB arrive after, s |
| --- | --- | --- | --- |
| All after some bytes or packets | A link falls silent for good, while its edge answers another socket | Twice in a minute: TCP | 1.5 to 4.2 |
| Long packets, up | Full packets are lost for 3 s, and none arrives | TCP | 4.7 |
| Long packets, down | Numbers are skipped for 3 s, with no progress | TCP is measured beside it | 4.9 |
| Marked packets | Silence for two probe timeouts | Marks stop at both ends | 1.4 to 4.3 when only TCP got round it |
| All beyond a rate, up | A steady trickle | TCP is measured with padded queries | The next upload |

Wrong guesses:

- **Losses with little progress mean a stuck path.** With a few small packets a period, 8% loss met that rule by chance, and sent phones on `city` to TCP. Upwards
  we know the size of what was lost. Downwards we do not, so TCP has to win a measurement.
- **Marks stop at the third probe timeout.** The client's pings put that timeout off for ever. And a server that sends only acknowledgements has none, so it now follows its client.
- **Eight lost links mean a request that kills edges.** The simulation failed a payment so at seed 18, among three edges. Silences now count once for each edge.
- **A TCP link is silent only while requests are open.** When the last one timed out, a held payment was sent into the dead connection.

## A sick edge

| Option | Verdict |
| --- | --- |
| The edge fails reads once it knows | No. With one edge, or with all sick, reads fail that would have been answered |
| It drains | No. With all sick, phones hop |
| A phone probes its edge while an answer is late | No. Every long poll would cost about 20 packets |
| **It refuses writes, and sends each waiting read a 102** | The read is also tried on a detour, and the phone moves only if that serves it |

Only the first and last were weighed against tests, and none but the last was built. Probes carry a flag, or phones would return to the sick edge for its low load.

## A write after a rest

A ping goes first, and a reset then costs a handshake. A fixed rest of 2 s would double the wait of an app that reports every 4 s, so the rest
follows the gap between its writes. An app that writes at a steady pace thus still loses one write to a crash.

It was first one and a half gaps, from 2 to 10 s, and its test had only steady writes. **That set the main number.** Rush hour's writes come at random, and its phones connect
5 s ahead, so over 1% of small requests were held. Their p99 on `city` was 280 ms against 214 for 0.3.0, and 268 against 149 with no tiles or loss. The simulator lacks
this layer, and showed 181. It is now eight gaps, from 3 to 10 s, and 10 s on a connection that has yet to be used.

| 200 phones on `city`, three runs side by side | Small p99 in ms |
| --- | --- |
| The client of 0.3.0 | 197, 201, 210 |
| At least 2 s since the edge was heard | 258, 262, 262 |
| At least 3 s since then | It failed the test of restarts, as late copies shorten a rest |
| At least 3 s since the last request, and 2 s since the edge was heard | 209, 218, 265 |

Nearly 1% of these requests need a second round trip anyway, so holding even 0.2% moves the p99 by 60 ms. The price is not measured: more writes end as unknown after a crash during a rest of under 10 s.

## Drains

A phone that has closed unheard and one in a tunnel look the same, so any wait is a trade. An idle phone now has 3 s to acknowledge a GOAWAY. After a longer
tunnel, a phone of this release holds its write behind a ping. One of an earlier release can get unknown for it, as in [F131](bugs/bug-F131-drain-in-a-tunnel.md). An unacknowledged
response is waited for through 15 s of silence, so a longer tunnel during a drain loses it.

That alone left a drain after a pause at 30 s. Connections that had closed were still counted, for three probe timeouts that the pause had stretched. They no longer are, and
together with the wider rule for samples below it took 7 to 8 s. We did not measure the two apart.

A trace then showed what took the time. A drain has two steps of four round trips, and a connection that its phone has left keeps the smoothed round trip of the pause. By the least
round trip, five drains took 1.3 to 3.6 s. Two more, before [F576](bugs/bug-F576-pause-sets-a-new-paths-round-trip.md) was mended, took 13 s, and were not traced.

The answer to a write with no key is now waited for through the whole drain, since nothing can fetch it again. That would bring back the long drains, for phones that closed while
their edge could not hear. So such a phone keeps its socket for 80 s, and answers any packet with its close. Answering only the 1st, 2nd, 4th and so on left a drain at 18 s, so it answers once a second too.

## A pause

An acknowledgement that lay in the socket of a paused edge gave a round trip of 8 s, and so a probe timeout of 9 s. Of about 600 open writes, in seconds after it woke:

| | p99 | Worst |
| --- | --- | --- |
| 0.3.0 | 9.6 | 19.1 |
| The navigator alone | 8.9 | 19.2 |
| No samples from packets that waited out a silence | 1.09 | 14.2 |
| The same, where the sample itself can show the silence | 0.93, 0.80, 0.86 | 1.40, 1.32, 2.63 |

The third row missed connections that had been answered just before the pause, with later packets still in flight. One further run is void: no write was open at the paused edge.

Later runs still had a worst of 3.0 s, and a trace showed [a hole in that rule](bugs/bug-F576-pause-sets-a-new-paths-round-trip.md). With it mended, three runs gave a p99 of 1.09, 1.02 and 0.97,
and a worst of 1.39, 2.37 and 2.36. So the hole was not the whole tail.

## What a second tester found

| Lead | Cause |
| --- | --- |
| After a tunnel of 40 s, 1 or 2% of open writes were answered at 2.2 s | [The edge refused the burst](bugs/bug-F574-a-train-leaves-a-tunnel.md). The client missed no call |
| A write over TCP ended 1.9 s past its deadline, at seed 215 of 1,000 | [F571](bugs/bug-F571-tcp-write-passes-its-deadline.md) |
| A first lookup that failed ended its requests | [F572](bugs/bug-F572-launch-in-a-tunnel.md) |
| In some runs the fault caught no phone | In the one that we saw, the edge's port was taken and it had not started. `bench/faults.py` now stops for that |

## The tails, traced

Each was found by printing the packets of the worst of some thousand phones in virtual time.

| Tail | Cause | Change | Result |
| --- | --- | --- | --- |
| An answer 3.0 s after a pause | The answer met a run of losses. The edge's timer had backed off, and the phone pinged every 2 s, a quarter of its wait | It pings every 100 ms for 2 s after a long silence | The worst of 2,000 was 0.8 s. On real sockets the worst of 600 stayed at 1.7 to 2.8 s, so that has another cause, which we have not found |
| 6 of 3,000 phones went back to a sick edge | A run of losses passed for their own edge's death | An edge known to be sick needs four times the proof, and a probe goes with each blind hello | Not measured apart. A standby that has sickened unseen can still be taken |
| One phone in about 2,000 took over 1.5 s after all edges returned, which failed a test in one run of 16 | A third of its probes went to its dead edge, and a handshake that met losses had no rival for 350 ms | Probes prefer the other edges, and a second dial follows after one round trip | A first try sent one probe a round by mistake, and failed 19 runs of 100. With two, none of 200 failed, and the worst was 1.38 s |
| 1.1 kB a second while offline | 0.4 kB was the test's: its tunnel began in the handshake's last flight. Probes were most of the rest | After 15 s, probes slow down with the silence. Pings stay at 200 ms, for the end of a tunnel | 0.54 kB a second, and 0.4 more in that test |

The radio still sends ten packets a second, since losses come in runs of packets and the first answer is due within a second.

A path that drops long packets stopped looking stuck, in 196 of 200 runs, once 1 to 5 kB of short scraps passed in each period. We did not find which change began that. A trickle amid greater losses now counts as no progress, and 200 of 200 passed.

## What is left

- With `bench/failover.py`, a paused edge cost 0.57 to 0.70 s at p99 in five runs, against 0.70 in one of 0.3.0, and a killed one 0.57 against 0.60. A sixth gave 0.20, so the fault cannot have caught its phones. In a seventh, 60
  requests failed, and their errors were not kept. A frozen edge that holds SQLite's lock would explain it.
