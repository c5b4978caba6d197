# F904: Behind HAProxy, a phone of 0.2.0 or 0.3.0 paid twice

The outside test of double runs showed it, with two regions. This is fixed only in part.

**Cause.** Those phones believe `REFUSED_STREAM`. The next edge's slots then made them draw a second key.

**Fix.** An unnamed peer is told that every slot is open, unless its request has `larkwire-wary`.

**Cost.** Behind a proxy, phones up to 0.4.0 draw keys for distant and lost shards too. So do those up to 0.3.0 over TCP.

**Test.** `relays::only_a_phone_that_doubts_proxies_hears_of_slots_to_avoid_through_one`.

**Left.** They still take a proxy's 502 for a result, and repeat a write with no key. One that goes on from a proxy to an edge's own HTTP/3 still
reads slots in its settings. [True outcomes](../true-outcomes.md) says why.

**Why no edge can fix the rest.** The edge gets one write, runs it and answers. In one run the proxy passes that on, and in another it loses it and gives the phone a 502 or a reset.
The edge sees the same in both, and in the second none of its bytes reach the phone. A repeat with no key is the same bytes as a second write that the app meant.
That leaves refusing beforehand, which we built. It stopped all six healthy payments, and a write with no key still ran twice.
