# F3060: a host with a comma passed for a guarded host

The outside test of the gateway found it. `admin.test,any.shop.test` took the open wildcard's route, and Express read
`x-forwarded-host` as `admin.test`.

**Cause.** The edge took any host that a URI may have.

**Fix.** A host must be an IP address, or labels of letters, digits, hyphens and underscores. The settings' hosts have the same
rule.

**Cost.** Other hosts get 400.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_host_is_a_name_or_an_address_and_nothing_else`.
