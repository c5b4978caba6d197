# F1100: The first fix of the resolver brought three bugs of the C library

The outside test of the edge's fixes found them, each in 3 of 3 plays. No release has them. After a SERVFAIL, an alias's pool sent 75 of 80 payments to a search domain's wildcard. A SERVFAIL for A alone emptied a pool. A server that dropped questions for AAAA failed take-overs.

**Cause.** `getaddrinfo` passes over a failure, and merges both families into one outcome.

**Fix.** [It is no longer called](../resolving-names.md).

**Cost.** None.

**Test.** The edge's `names::a_failing_zone_leads_to_no_search_domain_and_takes_no_address_away` and `a_server_that_drops_questions_for_ipv6_holds_no_pool_up`. Both failed with `getaddrinfo`.
