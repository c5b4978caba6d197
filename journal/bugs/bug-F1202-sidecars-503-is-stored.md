# F1202: A sidecar's 503 was stored as the result of a payment that it had passed on

Reading the fix of F947 showed it. **It is fixed in part.**

**Cause.** The edge took a status for the backend's own unless it saw a sign of a proxy. A proxy need give none.

**Fix.** An unlisted 502, 503, 504 or status from 520 up leaves a doubt, as do gRPC's `UNAVAILABLE` and `DEADLINE_EXCEEDED`. So does a 2xx in gRPC whose status is missing or cannot be read. A mock stood in for the proxy.

A gRPC-Web status after 64 KiB (F1477) is now read. The body is kept up to 4 MiB, and charged to its connection. One that is long or compressed is read in a lane, which the memory budget counts.

**Tried.** Going by `via`, `proxy-status` and Envoy's headers missed silent proxies. Doubting every 503 with no way out leaves a doubt for each payment that an overloaded backend turns away.
We also built doubts for 500 and gRPC's `INTERNAL` (3682e8ec), and took them out. Every exception of a handler then needed an operator, and its app lost the error's body, with no proxy and no fault.
That broke the promise of a stored result in plain use, to cover a proxy's rare fault, and the 404 below was still left.
Only the operator knows that there is no proxy, so `backend_is_direct` states it. Those headers outrank the statement.

**Tests.** `payments::an_answer_that_a_proxy_may_have_made_is_no_result`, `relays::a_503_from_a_proxy_before_the_backend_is_not_a_payments_result` and `codings::a_grpc_call_is_settled_only_by_a_status_that_was_read_and_is_no_gateways`. Each was seen to fail with its part of the fix taken out.

**Cost.** Without that setting, a backend's own answers of those kinds are doubts too, and the app does not get their bodies. That includes a gRPC-Web receipt of over 4 MiB.

## What is left, and why

A proxy can answer with a status that backends use for results. With a missing error page nginx says 404 (F1424), and `error_page 502 =200` gives any other.

Take two runs. In one the backend charges and dies, and nginx sends its 404 page. In the other the backend is itself behind nginx and declines an unknown card with 404, for which `proxy_intercept_errors` sends the same page. The edge reads the same bytes, and the first needs a doubt and the second a result.
Doubting both means doubting every status that a proxy can be set to give, which is all of them. An operator would then settle each decline by hand. gRPC's `UNKNOWN` is the same, since libraries give it for a handler's plain error.

Only a mark that the backend puts on its own answers could part them, and no backend has one today. `relays::nor_is_such_a_proxys_500` and `nor_is_the_404_of_its_missing_error_page` are expected to fail.
