# Overload

Superseded by [rationing.md](rationing.md) where it says that no ride is shed. The shedding of bursts stands.

**Problem.** At twice its capacity an edge should keep 90% of its peak. A worker serves about 9,000 requests a second
on the test machine, and past that its throughput at first fell to a ninth. The last section has where it stands. The figures are answers a second from one worker without loss, one run each.

**Rejecting at once** (removed in 59164a4; last whole at 9898d00). A proportional-integral controller held the worker's lag at 50 ms by
rejecting a share of new requests, bulk first. It was exact against a model queue. On sockets it collapsed:

| Offered | 9,598 | 11,997 | 14,396 | 24,003 |
| --- | --- | --- | --- | --- |
| Answered | 9,261 | 536 | 623 | 490 |

The model took a rejection to be free. It costs about half of an answer: the packet, the header block, a reset and their
acknowledgements. The client also retried each one, about three times over, so the worker did nothing but reject.

**A line** (59164a4). Requests wait, a fixed number start in each pass through the run queue, interactive ones first, and only those
that wait too long are rejected. There is no capacity to estimate, and a short peak costs time and no errors. The client gained a retry
budget meanwhile. With 48 starts a round:

| Offered | 9,004 | 11,997 | 20,004 |
| --- | --- | --- | --- |
| Answered | 7,251 | 1,667 | 1,043 |
| Shed: bulk, interactive | 207, 0 | 108,923, 0 | 186,264, 17,563 |

The order of shedding was right, but the profile had under 1% in the proxy. The rest was small packets: pings of waiting phones,
acknowledgements and single rejections.

**More starts, fewer turns** (3eca2fb). The driver now waits for the sockets to be polled between turns, and waits expire on a grid so
that a burst is rejected in one packet. Four settings ran side by side on a busy machine, offered 12,000. In the last 2 s:

| Datagrams a turn, starts a round | 512, 48 | 512, 256 | 128, 256 | 64, 128 |
| --- | --- | --- | --- | --- |
| Answered | 240 | 1,932 | 2,122 | 1,296 |

512 and 256 were kept: with fewer datagrams the queue moves into the kernel, where nothing has priority. On a quiet machine the worker
then answered 9,640 of 9,598 offered with an interactive p99 of 82 ms. In another run it answered only 4,046 of 7,198, with a p99 of
15 s and nothing shed by the line, so it has two stable states near saturation. We guessed that 256 starts at once opened
backend connections faster than they were reused. That was wrong.

## The cause: a repair storm

What follows ran on 8-core virtual machines, each with the edge, the backend and the phones. Their speed varied by up to half from one
to another and from minute to minute, so only large differences mean anything. We sampled the edge's counters and the kernel's every 2 s.

Offered 20,000, the worker's socket held a full 14 MB and dropped up to 53,000 packets a second. Both ends took the delay and the drops
for a bad radio, and sent copies: about 60% of the edge's bytes were repair, on a link that loses nothing. The copies kept the socket
full, which is the second stable state. Backend connections did pile up, but as a result: responses could not leave. Nor were the
"answers" real. The counter is of response heads from the backend, and the edge sent 1.4 KB or so for each, against 6.7 when healthy. The
scenario now also prints what the phones received and checked.

Each row adds to the one before. The figures are per second, late in a run offered 20,000.

| Attempt | Answered | Dropped by the kernel | What we learnt |
| --- | --- | --- | --- |
| Before | 3,461 | 42,325 | |
| Few bulk starts while packets wait, and rejection on arrival once the queue stands | 3,220 | 60,373 | Stable when offered 11,000 (10,237 answered). Here repair rose to 84% of the bytes. |
| The edge pauses its repair | 3,664 | 32,649 | Rejecting 13,000 to 19,000 tiles took all the time that was freed. |
| A shed phone sends one tile ahead of each burst | 3,873 | 25,202 | Rejections fell to 4,000. The phones' copies still filled the socket. |
| Turns of 4,096 datagrams, not 512 | 4,681 | 0 | It left the storm, but only after 14 s. |
| A shed phone pauses its repair, 128 bulk starts a round, and none while packets wait | 7,653 and 9,850 | 0 | Two machines. |

We had expected large rounds to be the efficient ones. With 512 starts, offered 14,000, answers fell from 9,848 to 4,568 in 16 s with no
packet dropped, while open descriptors rose from 1,197 to 4,318. Our reading of the code is that the pacer gives a connection one burst
of 7.5 ms in each turn, and the controller takes a long round for a queue on the path, so work is spread thinly over ever more connections.
Rounds of 48 and 128 each won once against the other, and we took 64.

Holding back stream credit was not built. A phone has 176 streams in hand, 20 s of its traffic, and after that its rides would wait for
credit behind its tiles.

**The price.** For 30 s after one of its tiles is shed, a phone has no repair on its uplink, and each burst takes a round trip more. Only
our client scouts, and only for reads that carry a `priority` of `u=3` or above.
Short peaks are also sat out less patiently: offered 7,198 from a cold start, one machine of two shed 760 tiles, where before it shed none.
On `city` at 2,500 and 4,000 a second nothing was shed, and the interactive p99 was 206 and 230 ms, against 205 and 207 before.

**The gain**, before and after (8ac6ecd), one after the other on the same machine. "Before" flatters itself: it counts answers that came
up to 30 s after the run.

| Machine, link, offered | Checked answers a second | Interactive p99 | Resident, MiB |
| --- | --- | --- | --- |
| Faster, no loss, 9,598 | 6,591; 9,226 | 20.7 s; 41 ms | 1,062; 143 |
| Faster, no loss, 15,996 | 5,109; 10,258 | failed; 80 ms | 1,088; 221 |
| Slower, no loss, 9,598 | 5,817; 8,081 | 18.5 s; 64 ms | 988; 144 |
| Slower, no loss, 15,996 | 4,880; 4,844 | failed; 275 ms | 1,058; 230 |
| A third, `city`, 8,000 | 4,375; 4,096 | 21.2 s; 927 ms | 1,005; 223 |

**What was left.** Rides are 17% of requests and cost about three times what a tile does. At twice capacity they are
all served, so they take most of the worker, and the count of answers must fall even if refusing a tile were free. Offered 26,000, or
20,000 on a slow machine, the socket still overflows and little but rides is served. The next steps are a cheaper small request, and
kernel timestamps on packets, so that time in the socket is not taken for delay on the path.

## Shedding by wait, and a warning

**The measure.** Throughput is right answers a second as the phones count them, with a tile and a ride as one each. The peak is the
best 3 s under a load that rises past it. Since no ride is shed, rides go from a sixth of the answers to a third or more, so the same
work gives a lower count. If a ride costs `r` tiles and refusals are free, twice the load keeps `1.17 - 0.17 r` of the peak: 90% needs `r` under 1.6.

**Shedding below the peak** had three causes.

- The limit was 512 waiting requests. That is 13 pans, and so many meet by chance on a worker that is nine tenths busy. A run at 0.91 of a
  core shed 137 tiles a second of 7,474.
- A queue that stood for 100 ms paused repair for all of the worker's phones, although a queue of requests delays no packet.
- Linux doubles a process's table of open files as backend connections are opened, and with threads each doubling waits out an RCU
  grace period. We measured 28 to 35 ms for each of six. The table is now grown before serving.

The limit is now an expected wait of 400 ms, and beyond it a new burst's chance halves every 150 ms.

**Collapse was still there** on a slow core. Offered 19,023, a worker whose peak was about 7,000 answered 2,512, and the kernel dropped
422,068 packets in 12 s. A phone learnt of the overload only by having a whole pan decoded and rejected, and most pans of those 12 s were
a phone's first. Meanwhile late answers made phones ping and then dial again: over a tenth of the worker's time went on Initial keys and Retry.
Every phone gets a ride's answer each second, so an overwhelmed worker now adds `larkwire-shedding` to those. A warned phone scouts,
keeps its first retries to itself, and waits a second before it suspects the edge. Offered 16,220, nothing was dropped and rejections fell from
9,000 a second to under 1,000, but not steadily: the queue swung between 50 ms and 1.7 s.

**The swing** comes from scouts. One counts as one request, and brings 39 more after the queue's wait and a round trip. The queue's tests
have a model worker of 8,000 a second. With scouts and a 130 ms round trip, in 30 s:

| Limit, halving, time that followers are counted ahead, ms | Served at 2 times, of 240,000 | Let in and then shed, at 4 times |
| --- | --- | --- |
| 300, 150, not counted | 227,457 | 27,984 |
| 300, 150, 400 | 216,833 | 0 |
| 500, 300, 400 | 231,962 | 20,884 |
| **400, 150, 250** | 224,130 | 0 |

Without scouts or without the round trip the last row serves over 239,000.

**Rounds, again.** Offered about 13,000 on a slow and noisy core, a worker made 12,000 to 15,000 visits to connections a second whatever the
setting, and a ride took about four. With 8, 20 and 64 starts a round it answered 3,849, 4,410 and 5,885, at a median interactive wait
of 31, 49 and 70 ms. We had guessed that short rounds would be cheaper, by getting a ride's answer out before its acknowledgement is due.
In another series 64, 128 and 256 gave 4,274 and 4,944, 4,301 and 3,476, and 4,217.

**Stock clients** do not collapse, since they neither ping nor dial, but each of their tiles arrives as a packet of literals that has to be
decrypted and decoded to be refused. Decoding was 18% of the overloaded worker, a third of that in allocations, which are now one for
each block.

**Where that left it.** One worker without loss on a 32-core virtual machine, 12 s, one run each. No ride was lost in any.

| Commit | Client | Beside it | Peak | Offered | Answered | Interactive p99, ms | Resident, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 319dd9d | ours | nothing | 9,179 | 17,349 | 9,020, 98% | 181 | 232 |
| 5155549 | ours | the row below | 9,372 | 19,736 | 5,898, 63% | 410 | 271 |
| 5155549 | stock | the row above | 9,924 | 19,749 | 6,420, 65% | 186 | 223 |
| 41a7d55 | ours | the row below | 10,265 | 20,759 | 6,938, 68% | 152 | 254 |
| 41a7d55 | stock | the row above | 10,883 | 21,774 | 7,081, 65% | 154 | 238 |
| b5e2ff7 | ours | nothing | 10,506 | 20,972 | 9,792, 93% | 423 | 269 |
| 1d58c09 | ours | nothing | 12,495 | 25,315 | 9,550, 76% | 251 | 288 |
| 1d58c09 | ours | nothing | 13,577 | 27,488 | 7,035, 52% | 254 | 298 |
| 1d58c09 | ours | nothing | 11,742 | 23,447 | 7,394, 63% | 333 | 282 |
| 1d58c09 | stock | nothing | 12,854 | 25,503 | 6,544, 51% | 188 | 252 |
| 1d58c09 | stock | nothing | 10,066 | 20,024 | 7,599, 75% | 117 | 194 |
| 1d58c09 | stock | nothing | 12,866 | 25,503 | 6,192, 48% | 116 | 246 |

The aim is missed. After the first six rows we blamed a second trial on the same machine, and ran them one at a time. The last six show that this was
wrong. The high shares go with low peaks, which suggests that those peaks were measured while the core was slow, and so the load was less than twice
the real one. With small requests at 202 µs and tiles at 80, `r` is 2.5, and the formula allows 75% even if refusals were free. Only a cheaper ride can close the gap.

The warning and the pause in repair at first followed any shed burst. They now need most new bursts to be turned away (41a7d55), so that a
slight overload leaves rides their copies.

## Cheaper visits and refusals

**The method.** On a shared machine a core's speed changed twofold within seconds, so runs one after the other said nothing. Two edges pinned to the
*same* core at once, each with half the load, rise and fall together. Their random loads differ by up to 7%, so we do not trust a gain of 2%. Rows marked "alternating" switched one edge every 500 ms
instead, since sharing a core also shares its cache. The load was 1.5 to 2.7 times the peak, from our client without loss unless it says otherwise. One run each;
9f7062b has the switches.

| Change | Answers a second, without and with | Kept |
| --- | --- | --- |
| The pacer makes up for a late turn ([many-phones.md](many-phones.md)), with the next two rows | 3,820; 4,341 | yes |
| Up to 8 scouts a round pass the queue | 4,142; 4,228, with a third fewer refusals | yes |
| Connections take turns, and each ride's answer tells its phone for how long to send no tile (5c0944f) | 3,176; 3,216 and 3,050; 3,055 | no, removed in ffe8dbe |
| The rest of a refused burst is refused by its `priority` alone, with no other value decoded | stock client: 3,207; 3,446 | yes |
| A strained worker runs a connection's timers every 80 or 100 ms at most | 3,986; 4,034. On `city` 3,231; 3,487 | yes, 80 |
| 128 bulk starts a round while overwhelmed | on `city` 3,388; 3,565, for 66 ms more at a ride's median | yes |
| The last two together | stock client: 4,254; 4,590 | |
| Bulk starts in every third or sixth round only, so that a ride ends while its connection is in the cache | alternating, tiles: 4,635; 3,907 and 7,152; 6,988 | no |
| A phone that awaits an answer runs its timers every 250 ms at most | 3,997; 4,098 | no, it would delay the repair of a lost ride |
| An idle phone keeps its acknowledgement for its next request, up to 1 s | 3,484; 3,592 | no, the edge would take that for the round trip |

**Scouts** that waited in line hid their followers for 400 ms, and the queue swung between 700 and 3,200 requests. Passing it, they keep it within 850 to 1,600,
and the model worker serves 239,900 of 240,000 at any load from 1.2 to 4 times, against 224,130. With only 8 a round, an app whose bulk requests come singly still makes a queue.
The swing also made a slight overload look like a heavy one, and paused repair. A worker now counts as overwhelmed only once it has refused most of its last hundred or so bursts, or a burst's chance is under 5%.

**Wrong guesses.** We took refused scouts for 7% of the worker. Telling phones to hold back halved them, and gained 1% at most. We also expected visits to be
the cost of a ride, but taking away two thirds of those for timers gained 1% at most without loss. The profile is flat, and what
a ride costs is the first touch of its connection.

Holding back stream credit from stock clients was again not built. They open streams in order, so every tile would still have to be refused before the ride behind it could be sent.

**On a busy machine.** Two edges on one core, each offered 9,000, answered 4,042 at 9e525d2 and 6,569 with these changes and the cheaper
requests of the same time, at an interactive p99 of 179 and 151 ms. `overload` itself ran only on four cores of a busy machine, where the peak and the
overload meet different speeds, and where the phones were short of CPU too:

| Client | Kept, in four runs | Interactive p99, ms | Resident, MiB |
| --- | --- | --- | --- |
| Ours | 81, 84, 108 and 110% | 262 to 568 | 266 to 290 |
| Stock | 48, 58, 86 and 109% | 247 to 2,466 | 186 to 307 |

A share over 100% only shows the noise. With a stock client, rides were lost in two of seven runs at such a load, 0.2% and 0.08%. In the one that we looked into the machine had stalled
for 3 s, the worker's queue had shed no ride, and the answers were 503s, most likely from a full backend pool. `overload` now looks for the peak again if the load never passed it, since twice such a peak would be too light a load.

**Where it stands.** On a quiet machine, the two commits in turn with our client:

| Commit | Peak | Answered at twice that | Interactive p99, ms |
| --- | --- | --- | --- |
| 9e525d2 | 11,953; 14,313; 11,697 | 7,422; 8,195; 8,106, or 57 to 69% | 227; 462; 199 |
| ac9b104 | 12,192; 14,382; 13,965 | 10,056; 10,245; 9,067, or 65 to 82% | 548; 244; 1,213 |

A quarter more is answered, and the aim is still missed. Rides pay for it with longer waits, and in one run their p99 passed a second.
