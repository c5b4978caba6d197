# F1690: A large cache delays an old edge's return (open)

The outside test of the last fixes found it. With about 400,000 entries a development build took no connection for 1.7 to 2.0 s after its heir had died. 0.4.0 takes 0.01 s.

**Cause.** F1670's fix empties the cache before the edge takes charge.

That fix stays, since the old bug served stale bodies. Emptying in the background needs reads to pass the cache meanwhile, and was not tried.

**Test.** The case `twice/large_cache_delays_the_return_of_an_old_edge.py`.
