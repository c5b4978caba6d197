# F3360: a rewritten payment was voided in another tenant

The outside test of the fixes found it. The fix of F3057 had made it. A payment went out with `x-tenant: eu`, and its question
without, so a charge was reported as not run.

**Cause.** A payment took its owner's `settle_path`, name and headers, although it had been sent with its own route's headers. My
test looked only at the question.

**Fix.** A question always has the forward's headers. A payment is settled under its owner's name only if both routes send the
same headers, since a sweep asks by that name. Otherwise it is settled under its own route's name if that states the same
`settle_path`, and else not at all.

**Cost.** A route with other headers than the owner's must state `settle_path` itself.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_rewritten_payment_is_settled_only_if_its_handlers_route_settles`.
