# F3057: a rewrite or another host applied the wrong route's terms

A review of the design found it, and the outside tests of the cache and of the recorded issues showed it. Bob got Ann's account
page from the cache under `/tiles/account`. A payment at `/v1/old-pay` was voided and charged twice, and a 401 at `/v1/pay` was
stored for good.

**Cause.** Routes were combined by hand in three ways, and only lookalike paths had their terms restricted.

**Fix.** One function, `RouteSettings::meet`, combines two routes, and must name every setting. See
[other-ways](../other-ways.md).

**Cost.** A route loses `cache` and the like under a narrower route's path, unless both state it. `--check` names each loss.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_cached_route_stores_nothing_of_a_narrower_route_or_of_a_guarded_twin`,
`a_rewritten_payment_has_the_terms_of_its_handlers_route` and `a_rewritten_payment_is_settled_only_if_its_handlers_route_settles`.
`routes/weakest_way.rs` has the property.
