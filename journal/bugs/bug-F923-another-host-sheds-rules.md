# F923: another host's name shed a route's rules

The manual warned of it, and the outside test of the edge showed it. Under a made-up host, a payment ran with no key.

**Cause.** A wider route led to the same backends, which ignore the host.

**Fix.** A request on a wider route must also pass the [gates](../admission.md) of narrower hosts' routes in its pool.

**Test.** `admission::another_host_sheds_no_rule_of_the_pool_unless_it_has_a_route_of_its_own` and `admission::no_spelling_of_a_request_is_admitted_more_easily_than_its_plain_form`.

**Cost.** Where backends do tell hosts apart, a lax host needs a route or a pool of its own.
