# F3304 and F3349: A route that moved to another pool voided a running payment

The outside tests of the core and of operators' tools each found it. After a reload, a retry asked the new pool about a payment that was running at the old one, and was charged there too.

**Cause.** A claim recorded only its route's name.

**Fix.** As for [F3003](bug-F3003-another-service-voids-a-payment.md). A deployment also covers the backends that a file or a DNS name gives, and a sample is from before the claim if there is one.

**Test.** `voids::a_route_that_has_moved_to_another_service_voids_none_of_the_formers_attempts`.

**Cost.** After a pool's members have changed, a void for an earlier claim takes one more question.
