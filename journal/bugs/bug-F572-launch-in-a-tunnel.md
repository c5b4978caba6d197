# F572: An app that started in a tunnel failed its requests at once

**Cause.** With no saved addresses, a search ended once every name's lookup had failed. The standard library does not say why one did.

**Fix.** The client reads the resolver's code, through the crate `dns-lookup`. Only "no such name" fails a request for an edge. After any other code the phone is offline, and looks one name up each second.

**Limits.** As far as we know, the resolvers of Android and of Apple's systems give one code for both, so there a wrong name waits for its deadline, with the lookup's error. We ran neither. That is open as J54.
The host of a URI still fails at once, since it may be anything.

**Test.** `navigator::tests::an_app_that_starts_in_a_tunnel_waits_for_its_edges_names_and_a_wrong_name_fails_at_once`.
