# F933: a write that took effect after its 504 left the old body cached

A tester who followed the other tests' leads showed it. The client read the URL after the 504, and that stored the old body.

**Cause.** The URL was removed once, when the edge gave up.

**Fix.** After a write of unknown outcome, its resource is [not stored for 60 s](../cache-changes.md). A write that takes effect later still needs a purge, which the manual says.

**Test.** `cache_changes::nothing_is_stored_while_a_write_may_yet_take_effect`.

**Cost.** That URL's reads go to the backend for a minute.

**At a take-over.** An heir gets these URLs with the cache. The test is `an_heir_stores_nothing_while_its_elders_write_may_yet_take_effect`.

**Why the rest stays.** Take two histories in which the write gets the same 504. In one it never takes effect, and in the other it does so at a later time T, which the backend tells nobody.
The edge sees the same until it next asks. So if it ever serves a hit in the first, it serves an old body in the second, for some T. The only right rule is never to serve that URL again until a purge.

**A failed attempt.** That rule was built in its simplest form, a bar that does not expire (`SETTLING` of 19 years), and run on the real program. Each of 50 tiles got one PUT that ended in 502. The reads came 65 s later.

| | Bar of 60 s | Bar with no end |
| --- | --- | --- |
| A read after the write has taken effect, at 65 s | old | new |
| Of 1,000 reads, those that reach the backend | 50 | 1,000 |
| A read after the write has taken effect, if the edge was killed and restarted before that | old | old |

So it fails at a restart, even within the 60 s, as `cache_changes::nothing_is_stored_after_a_restart_while_a_write_may_yet_take_effect` is expected to show. To hold there, every write to a cached route would need a record on disk before it is sent.

It is also worse than the bug. A cancelled stream needs no credential to have an unknown outcome ([F1164](bug-F1164-cancelled-stream-bars-a-url.md)). So a stranger could take any tile out of the cache for good with one request, and grow the edge's memory without limit.
A limit on that memory must either forget a URL, which is this bug, or bar them all. The attempt was not kept.
