# F77: Only eight of the edges' names were ever looked up

The client tester found it. With 14 of 16 named edges down, a fifth of the clients never connected.

**Cause.** A search looked up the first eight stale names every 10 s, and they were stale again by then.

**Fix.** Names take turns within a search. Those with no address yet follow every 350 ms, or at once after failures, and a search
is not hopeless until each has been asked.

**Cost.** In an outage, or with no network, a client looks up every name once in each search.

**Test.** `reach::one_live_edge_is_found_among_many_dead_names`.
