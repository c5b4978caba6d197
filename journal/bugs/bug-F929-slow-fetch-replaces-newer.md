# F929: a slow fetch replaced a newer cached response

The outside test of the edge found it. Hits gave version 2, and then version 1 again.

**Cause.** The last fetch to end won, whether it stored or only evicted.

**Fix.** A fetch that changes a slot [takes the right to do so](../cache-changes.md) from those that began before it.

**Test.** `cache_changes::a_slow_fetch_undoes_nothing_that_a_later_one_has_brought`.

**Cost.** None.
