# F3116: a purge of a wildcard host was confirmed, and removed nothing

The outside test of the cache found it.

**Cause.** The admin address and the purge list each judged hosts and prefixes for themselves.

**Fix.** Both use the list's checks, which now also refuse a star at the start of a segment.

**Test.** `cache_changes::a_purge_with_a_wildcard_is_refused`.

**Cost.** A list must write a segment that begins with a real star as `%2A`.
