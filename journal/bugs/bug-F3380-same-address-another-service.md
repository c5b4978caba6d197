# F3380: Another service's void was believed at the same address

The outside test of settling's fixes found it. Two services reached one proxy, which chose between them by a constant header. One's edge voided the other's charge.

**Cause.** Backends were known only by their addresses and the machine's host name.

**Fix.** They are also known by the route's constant headers, and by the machine's boot and network namespace.

**Test.** `voids::a_proxy_that_gets_another_constant_header_may_lead_to_another_service`. The namespace has no test.

**Cost.** After a reboot, or a change of such a header, a void takes one more question.
