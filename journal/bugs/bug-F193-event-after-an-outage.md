# F193: After an outage, a quiet event stream's next event came 3.5 s late

The core tester found it. Streams that had been quiet for 23 s got an event during an outage of 8 s, and half of them had it over 1.5 s after the outage ended.

**Cause.** A phone that waits for nothing does not probe, so only the edge can find the end of the outage. Its probe timeout backed off to 2 s, or to a quarter of the time since
the phone was last heard. Both are longer than the promise allows, and the second counted the quiet before the outage.

**Fix.** For a minute from the first unanswered packet, the timeout stops at 1.4 s less two round trips, which leaves time for the probe, its answer and the data. On a link that has lost
packets it is half of that. A fixed 600 ms was tried first, and broke the test that the first timeouts double.

**Cost.** A phone that vanishes with data in flight is sent about 50 bare probes in that minute, or 100 on a lossy link (computed, not measured).

**Test.** `comeback::what_the_edge_sends_to_a_quiet_phone_in_an_outage_arrives_soon_after_it`. The slowest took 3.0 s before, and 1.3 s now.
