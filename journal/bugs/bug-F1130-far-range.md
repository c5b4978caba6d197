# F1130: a far range waited for all that lay before it

The second outside test of the edge found it. 100 bytes at the end of 4 GiB timed out after 75 s.

**Cause.** The fix of F930 took every range from a miss, and skipped any number of bytes.

**Fix.** A range is taken from a request only if it is sure to begin within the longest stored body. See [the design](../cache-changes.md).

**Test.** `cache_ranges::a_range_that_may_lie_beyond_any_stored_body_is_the_backends_to_answer`.

**Cost.** A file that is read only from its end is stored at the second read. If a stored file outgrows the cache, one such read gets all of it.
