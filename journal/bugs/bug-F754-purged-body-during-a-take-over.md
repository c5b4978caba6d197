# F754: during a take-over, a read could get a body that had been purged

A tester showed it on the real programs, before any release.

**Cause.** The two edges on a port each have a cache. One answered a purge, and told the other only in the background.

**Fix** (38a9e7b8). A write or purge is answered once every edge on the port has confirmed it. [take-over.md](../take-over.md#the-cache) has the other option.

**Test.** `take_over::a_purge_is_answered_only_when_every_edge_has_done_it`. The tester's case failed before the fix, and this test was not run on the old code.
