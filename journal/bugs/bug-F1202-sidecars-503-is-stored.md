# F1202: A sidecar's 503 was stored as the result of a payment that it had passed on

Reading the fix of F947 showed it.

**Cause.** The edge took a status for the backend's own unless it saw a sign of a proxy. A proxy need give none.

**Fix.** An unlisted 502, 503, 504 or status from 520 up leaves a doubt, as do gRPC's `UNAVAILABLE` and `DEADLINE_EXCEEDED`. A mock stood in for the proxy.
A proxy that reports a lost connection as 500 or `INTERNAL` still cannot be told from a handler that has failed.

**Tried.** Going by `via`, `proxy-status` and Envoy's headers missed silent proxies. Doubting every 503 with no way out leaves a doubt for each payment that an overloaded backend turns away.
Only the operator knows that there is no proxy, so `backend_is_direct` states it. Those headers outrank the statement.

**Test.** `payments::an_answer_that_a_proxy_may_have_made_is_no_result` and `relays::a_503_from_a_proxy_before_the_backend_is_not_a_payments_result`.

**Cost.** Without that setting, a backend's own answers of those kinds are doubts too, and the app does not get their bodies.
