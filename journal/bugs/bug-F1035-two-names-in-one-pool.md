# F1035: A name with only IPv4 got another name's IPv6 addresses

The outside test of other proxies' reported faults found it. 25 of 50 payments went to a search domain's wildcard.

**Cause.** The search list was walked once for each family, and the answers were joined.

**Fix.** [The system resolves the name](../system-resolver.md), with one call for both families.

**Cost.** That of [the rule](../system-resolver.md#cost).

**Test.** The edge's `names::both_families_of_addresses_are_of_one_name`, which failed before.
