# Overload

**Problem.** At twice its capacity an edge should keep 90% of its peak. It does not yet. A worker serves about 9,000 requests a second
on the test machine, and past that its throughput falls. The figures are answers a second from one worker without loss, one run each.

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
15 s and nothing shed by the line, so it has two stable states near saturation. The cause is not known. The first thing to check is
whether 256 starts at once open backend connections faster than they are reused: that run's resident size was three times the other's.
