# F682: some forms of `x-forwarded-for` counted as the balancer's own address

A tester saw it on the real program, before any release.

**Cause.** An empty element, which RFC 9110 section 5.6.1.2 has a recipient ignore, did not parse as an address. Nor did an IPv6 address in brackets with no port.

**Fix** (f255e73b). Empty elements are skipped, and brackets are taken off.

**Test.** Two more cases in `front_door::only_listed_balancers_are_believed_about_the_client`.
