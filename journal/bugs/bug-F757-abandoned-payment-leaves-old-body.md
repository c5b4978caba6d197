# F757: a keyed write whose client had left did not clear the cache

A tester showed it on the real programs, before any release. It is what was left of [F661](bug-F661-abandoned-write-leaves-old-body.md).

**Cause.** The URL's response was removed as the client left. The payment ran on in a task of its own, and a read meanwhile stored the old body again.

**Fix** (38a9e7b8). The payment's task removes it, once the payment has run.

**Test.** `take_over::a_keyed_write_whose_client_has_left_clears_the_cache_when_it_has_run`. The tester's case failed before the fix, and this test was not run on the old code.
