# F3105, F3112: the record of changes was quadratic in a URL, and blind to hosts

The outside test of the cache found both. One GET with 60,000 slashes stopped every worker for 2 s, and one host's purge made the origin send all hosts' tiles.

**Cause.** Each prefix was hashed from its start, under a lock that every write took. No hash had the host.

**Fix.** One pass hashes them all, as far as the longest purged prefix, with and without the host. A write takes the lock only where a cached route covers it.

**Tests.** `a_long_name_is_hashed_only_as_far_as_a_purge_reaches` and `a_change_on_one_host_counts_for_no_other`.

**Cost.** The record's format changed: see [F3102](bug-F3102-second-take-over-forgot-a-write.md).
