# F1035: A name with only IPv4 got another name's IPv6 addresses

The outside test of other proxies' reported faults found it. 25 of 50 payments went to a search domain's wildcard.

**Cause.** The search list was walked once for each family, and the answers were joined.

**Fix.** The search list is walked once, and the first name with either family wins. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** None.

**Test.** The edge's `names::both_families_of_addresses_are_of_one_name`, which failed before.
