# F1436: Requests were rejected as a tunnel ended, and not sent again

The audit's `long-tunnels` showed it. After tunnels of 40 s and 25 s, 19 requests of two phones ended as not processed, up to 35 s before their deadlines.

**Causes.** The records name no reason for a rejection, so these were inferred from the times, and then each was reproduced in virtual time.

- A server gave a request's head 30 s to arrive, and counted an outage. The rejections came 32 s after the first tunnel, and the edge had shed nothing.
- A refused request stops two round trips before its deadline (F1157). That round trip was the congestion controller's, which also times packets that a link has held through an outage.

**Fix.** The latest outage does not count against a head, as it already did not against a response. The client takes the round trip of its loss timers, which leaves outages out.
Over TCP only the handshake is timed, so that counts for at most 2 s.

**Cost.** An unfinished head is held through an outage, which the silence limit bounds. A server that has sent nothing cannot know of an outage and may still reject a head, which the client then sends again.

**Tests.** `deadlines::an_outage_does_not_count_against_a_head_but_the_time_around_it_does` and `http3::a_request_that_is_rejected_as_a_long_stall_ends_is_sent_again`.
A first form of the second passed without the fix: its link held the acknowledgements of later pings too.
