# F920: a path that looked like a second route's needed no token

The outside test of the edge found it. `/reports.json` got 200 where `/reports` got 401.

**Cause.** The cache checked a read's token, and a path that may mean an uncached route bypasses the cache.

**Fix.** [Admission](../admission.md) is decided before any job.

**Test.** `admission::a_path_that_looks_like_an_uncached_routes_still_needs_its_token`.

**Cost.** None.
