# F1129: the edge made up a 304 for a private response

The second outside test of the edge found it. A phone whose clock was 5 s ahead lost a message that is handed out once.

**Cause.** The fix of F930 judged a client's conditions against a response that was not stored, by a cache's rules.

**Fix.** Such a response only has its range cut. Leaving out just the fallback on `date` was rejected, since a backend may ignore other conditions too.

**Test.** `cache_ranges::only_a_backend_says_304_of_what_is_not_stored`.

**Cost.** The first conditional read of such a URL gets a body that it may have already, as in 0.4.0.
