# F907: By default a slow GET ran at two backends

The outside test of phones showed it, with two backends and no fault. The app saw one attempt.

**Cause.** `hedge` was on by default, so the edge assumed that no GET has effects. It also hedged and repeated a GET whose header named another method.

**Fix.** `hedge` is off until a route or `--hedge` states it, and early data waits for the handshake until then. A read with a method override is sent at
most once on any route. A plain read whose connection broke is still tried once more, since that takes a fault.

**Cost.** Without the setting, a read waits for its slow backend, a backend's 502 or 503 reaches the phone, and a returning phone's first read takes two round
trips and not one. With it, nothing changes.

**Test.** `hedging::nothing_keyed_or_unsafe_reaches_a_second_backend_even_when_the_first_is_out`, and
`returns::a_route_that_hedges_nothing_holds_the_read_until_the_handshake_ends`.
