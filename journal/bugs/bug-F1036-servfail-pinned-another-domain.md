# F1036: A SERVFAIL at the first look-up tied a pool to another domain

The outside test of other proxies' reported faults found it. 35 s after a zone had recovered, all payments still went to a search domain's wildcard.

**Cause.** Later questions named only the full name that had last answered.

**Fix.** Every round starts at the name in the settings, and a failure ends the search. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** A search domain that always fails hides the later ones. The name then needs to be written in full, with a final dot.

**Test.** The edge's `names::a_failing_zone_leads_to_no_search_domain_and_takes_no_address_away`, which failed before.
