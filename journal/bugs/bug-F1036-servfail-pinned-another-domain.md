# F1036: A SERVFAIL at the first look-up tied a pool to another domain

The outside test of other proxies' reported faults found it. 35 s after a zone had recovered, all payments still went to a search domain's wildcard.

**Cause.** Later questions named only the full name that had last answered.

**Fix.** [The system resolves the name](../system-resolver.md) afresh each time. That alone would let a later SERVFAIL move a running pool, so an answer from another domain is refused while the earlier one fails. While a zone fails the C library can still be wrong, which is F1100.

**Cost.** That of [the rule](../system-resolver.md#cost).

**Test.** The edge's `names::a_failing_zone_neither_moves_a_pool_to_a_search_domain_nor_keeps_it_there`, which failed before.
