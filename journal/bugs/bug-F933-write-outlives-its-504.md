# F933: a write that took effect after its 504 left the old body cached

A tester who followed the other tests' leads showed it. The client read the URL after the 504, and that stored the old body.

**Cause.** The URL was removed once, when the edge gave up.

**Fix.** After a write of unknown outcome, its resource is [not stored for 60 s](../cache-changes.md). A write that takes effect later still needs a purge, which the manual says.

**Test.** `cache_changes::nothing_is_stored_while_a_write_may_yet_take_effect`.

**Cost.** That URL's reads go to the backend for a minute.

**At a take-over.** An heir gets these URLs with the cache. The test is `an_heir_stores_nothing_while_its_elders_write_may_yet_take_effect`.

**Why the rest stays.** Take two histories in which the write gets the same 504. In one it never takes effect, and in the other it does so at a later time T, which the backend tells nobody.
The edge sees the same until it next asks. So if it ever serves a hit in the first, it serves an old body in the second, for some T. The only right rule is never to serve that URL again until a purge.
That was weighed, and not built. It would have to outlive restarts and keep every such URL, and one outage with 502s, or one stranger (F1164), would turn the cache off for good.
