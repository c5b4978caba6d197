# F3095, F3111: a repeated ignored parameter stored the wrong tile, and stalled a worker

The outside test of the cache found both. A thousand copies pushed the tile's own parameter past what the origin reads, and each copy cost two searches of the body.

**Cause.** Any number of copies was left out of the key.

**Fix.** Such a request bypasses the cache.

**Test.** `cache_terms::a_request_that_repeats_an_ignored_parameter_neither_gets_nor_leaves_a_stored_response`.

**Cost.** An app that sends its token twice gets no hits.
