# F1202: A sidecar's 503 was stored as the result of a payment that it had passed on

Reading the fix of F947 showed it. This is fixed only in part.

**Cause.** Every unlisted status was a result. That held for 502 and 504 too: the code lacked the rule that F947's entry describes.

**Fix.** An unlisted 502 or 504 leaves a doubt. So does a 503 that shows a proxy, by `via`, `proxy-status` or Envoy's headers. A mock stood in for Envoy.

**Tried.** We also built doubting every 503, which catches a proxy that shows no sign. It failed three tests of the promise that a backend's own error is the result,
and would leave an operator a doubt for each payment that an overloaded backend turns away.

**Test.** `relays::a_503_that_shows_a_proxy_leaves_a_doubt_unless_the_route_lists_it` and `payments::by_default_no_status_frees_the_key`.

**Cost.** A backend's own 502 or 504 is a doubt too, as is its 503 behind such a proxy. The app does not get that response's body.

**Left.** A 503 from a proxy that shows no sign, and a proxy's gRPC status.
