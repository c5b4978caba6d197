# Overload

**Problem.** At twice its capacity an edge should keep 90% of its peak. It does not quite. A worker serves about 9,000 requests a second
on the test machine, and past that its throughput fell to a ninth. The figures are answers a second from one worker without loss, one run each.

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

**What is left.** Rides are 17% of requests and cost about three times what a tile does (docs/performance.md). At twice capacity they are
all served, so they take most of the worker, and the count of answers must fall even if refusing a tile were free. Offered 26,000, or
20,000 on a slow machine, the socket still overflows and little but rides is served. The next steps are a cheaper small request, and
kernel timestamps on packets, so that time in the socket is not taken for delay on the path.
