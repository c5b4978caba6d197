# F932: a revalidation during a purge kept the purged body

The outside test of the edge found it. With 60,000 entries, about half of 50 purges left the old body.

**Cause.** A fetch that began during the purge's walk found the old entry, and stored it again after a 304.

**Fix.** A fetch that begins during a purge of its resource has no [right to store](../cache-changes.md). It reads the entry to confirm under the lock that gives the right.

**Test.** `cache::store::tests::a_fetch_that_begins_during_a_purge_cannot_bring_back_what_it_found`.

**Cost.** Misses under the prefix share no fetch while the purge runs.
