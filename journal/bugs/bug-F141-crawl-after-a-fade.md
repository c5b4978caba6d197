# F141: After a flicker and an outage, a sender crawled at 4 KB/s

The core tester found it. On a link with 5% loss, one upload in nine took 7 to 16 s to flow again after an outage of 2 s. A fall of the path's MTU did the same.

**Cause.** The losses of the outage made the sender back off, and it took what had arrived meanwhile for the link's rate.

**Fix.** Two round trips with no acknowledgement, or a fall of the MTU, mark a fault. The loss of a packet sent before its end is no reason to back
off, and a ceiling that was set in the four round trips before it is dropped. A link that loses most of what it is sent is left out, since a slow policer looks the same.

The simulation shows a milder form than real processes did: the slowest of 200 uploads took 2.8 s before the fix, and 1.3 s after it. It showed no long crawl
after a fall of the MTU, only a slowest of 1.5 s against 0.9.

**The MTU, second attempt.** Finding that it had fallen took four rounds of losses, so the slowest of 300 uploads took 2.7 s. Now four long packets
that are lost together, with no later long one acknowledged, put the size in doubt at once. Packets are short until a probe, sent right away, settles it. The slowest takes 1.2 s.
After an outage that costs a round trip of shorter packets.

The changes moved the flicker test's random losses, and it then failed with up to 1.8 s. The traces showed a weakness that its seeds had missed: a run of losses took the first
probes after the outage, which were 250 ms apart. Twice as many were not enough (1.6 s). A client with a flight waiting on a lossy link now probes three times as often, unless the link is prone to stalls.

**Cost** of the first fix. In the simulator (100 phones for 60 s, two seeds, geometric means over the six recorded links) this and F180 together move waits and bytes by at most 0.2%.

**Tests.** `comeback::an_upload_flows_again_soon_after_a_flickering_signal_and_an_outage` and `an_upload_flows_again_soon_after_a_fall_of_the_mtu`, whose clock starts at the fall.
