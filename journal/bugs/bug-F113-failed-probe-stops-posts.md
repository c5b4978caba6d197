# F113: One cancelled slow POST stopped every POST

The reports tester found it. A backend dropped probes, which named its address as their host. All POSTs got 503 until a GET
came.

**Cause.** Every write was kept from a failing backend, where only payments should be, and no real request had the probe's host.

**Fix.** Only payments are kept away. A probe with no `health_path` names a host that the backend has answered for, or else one
that it was asked for.

**Cost.** Writes with no key may wait at a frozen backend when there is no other.

**Test.** `second_tries::a_backend_that_fails_its_probe_is_still_tried_with_writes_that_have_no_key` and
`a_probe_names_a_host_that_the_backend_is_meant_to_serve`.
