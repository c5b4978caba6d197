# F933: a write that took effect after its 504 left the old body cached

A tester who followed the other tests' leads showed it. The client read the URL after the 504, and that stored the old body.

**Cause.** The URL was removed once, when the edge gave up.

**Fix.** After a write of unknown outcome, its resource is [not stored for 60 s](../cache-changes.md). A write that takes effect later still needs a purge, which the manual says.

**Test.** `cache_changes::nothing_is_stored_while_a_write_may_yet_take_effect`.

**Cost.** That URL's reads go to the backend for a minute.

**At a take-over.** An heir gets these URLs with the cache. The test is `an_heir_stores_nothing_while_its_elders_write_may_yet_take_effect`.
