# F1122: Behind nginx, a cut response passed for whole

The outside record of requests under faults showed it: an app took 30,000 of 81,000 bytes for a receipt, while its payment was in doubt.

**Cause.** Over HTTP/1.0 the edge can show a cut only by a reset, which nginx takes for the end. The client believed nginx's framing.

**Fix.** Behind a proxy, a response with no length has an [end mark](../end-marks.md), which the client requires.

**Cost.** A request header and four bytes a piece. The proxy does not compress such a response.

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_response_whole`.
