# F141: After a flicker and an outage, a sender crawled at 4 KB/s

The core tester found it. On a link with 5% loss, one upload in nine took 7 to 16 s to flow again after an outage of 2 s. A fall of the path's MTU did the same.

**Cause.** The losses of the outage made the sender back off, and it took what had arrived meanwhile for the link's rate.

**Fix.** Two round trips with no acknowledgement, or a fall of the MTU, mark a fault. The loss of a packet sent before its end is no reason to back
off, and a ceiling that was set in the four round trips before it is dropped. A link that loses most of what it is sent is left out, since a slow policer looks the same.

The simulation shows a milder form than real processes did: the slowest of 200 uploads took 2.8 s before the fix, and 1.3 s after it. It showed no long crawl
after a fall of the MTU, only a slowest of 1.5 s against 0.9.

**Not fixed.** Finding that the MTU has fallen takes four rounds of losses. The median upload flows again after 0.8 s, but over a tenth take more than 1.5 s, and the slowest of 600 took 2.9.

**Cost.** In the simulator (100 phones for 60 s, two seeds, geometric means over the six recorded links) this and F180 together move waits and bytes by at most 0.2%.

**Tests.** `comeback::an_upload_flows_again_soon_after_a_flickering_signal_and_an_outage` and `an_upload_has_its_rate_back_once_a_fall_of_the_mtu_is_found`.
