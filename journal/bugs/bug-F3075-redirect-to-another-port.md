# F3075: a redirect to another port was rewritten

The outside test of the gateway found it. A client that was sent to a login service on port 8443 came back to the route.

**Cause.** Only the host's name was compared.

**Fix.** An `https` location must have no port, the request's, or one of the route's backends'. An `http` location may still have
any, since a backend in a container names a port that the edge does not know.

**Cost.** None.

**Test.** `crates/edge/tests/it/steps.rs`: `a_redirect_below_the_new_prefix_gets_the_public_one`.
