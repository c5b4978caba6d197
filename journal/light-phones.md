# Light phones

**The problem.** A phone of `fleet` cost 764 µs a request on whole trips, so 30,000 of them needed 37 cores before their edge had any. The aim was about 300.

**Where it went.** A profile of 1,500 phones gave 92% to user space, and no function more than an eighth. The largest parts were copies, allocation, decryption and routing, each mostly cache misses. A request is 33 packets. Each was copied into its link's queue, lay there for 60 to 300 ms, and was then handed to a task that had been asleep, 1.4 ms after the one before.

## Options

| Option | Result |
| --- | --- |
| Make the client library cheaper | Worth doing for real phones too. It cannot take away the link's queue or the wake for each packet. |
| Deliver a link's packets in batches | Not built. It also batches the acknowledgements, so the edge would have less to do than it really has. |
| Skip decryption or the check of bodies | Not built. A wrong answer would go unseen, and AES is only 5 to 7% of the cost. |
| **Let each phone's clock run ahead** | Chosen. |

## The design

A link is a queue with a known rate, so a packet's time of arrival is known when the packet enters it. No later packet can arrive sooner, unless this one is held back to be reordered. So a light phone reads a packet at once, in the socket's buffer, and tells its connection that the time is that of the arrival. First it runs every timer and request that was due before then. What it sends is stamped with the same clock, and waits for the real one.

A timer needs no wake of its own either. Nothing that the phone sends is due at the edge until half a round trip later, so one wake runs all that is due in that time. The sockets are polled each millisecond.

The app is the one that `sim` runs, which moved to `sim/app.rs` for that.

## Figures

1,200 phones on whole trips over `city`, with one seed and one worker of an edge, on five cores of a busy Xeon. Each ran once.

| | Real client | Light |
| --- | --- | --- |
| The crowd's CPU for an answer, µs | 574 | 319 |
| The edge's | 262 | 255 |
| Packets handed to sockets for an answer, both ways | 11.6 | 11.7 |
| Bytes down; up for a request | 47,101; 721 | 47,056; 687 |
| Small requests, p50 / p99 ms | 147 / 427 | 143 / 375 |
| Tiles | 917 / 2,935 | 908 / 2,925 |

So the edge sees the same load. Light phones' small requests are faster, since they never wait to learn that their edge is still there. That is why the real ones give the waits.

With 30,000 phones on an idle EPYC, a light phone's request took 246 µs and a real one's 560.

## What is left

A sixth of a light phone's time is the copy of each packet's bytes into its stream. With 16 workers on the same 32 CPUs the crowd ran short, lost 4 million packets at its own sockets, and the edge's retransmissions then kept it so. The target is therefore run with 14 workers.
