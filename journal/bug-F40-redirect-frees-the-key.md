# F40: a handler's 307 or 408 freed its key

The leads tester and the payments tester found it. A handler charged and then redirected with its framework's default 307, or
timed out with 408. The edge said that it had not run, and a retry charged again.

**Cause.** The default `refused_statuses` went by what the RFCs say a status means, and not by what apps do with it.

**Fix.** The default is now `[401, 421, 429, 431]`. A status stays only if it usually comes from a check in front of the
handler, and the same request can get past that check later.

| Status | Frees the key | Reason |
| --- | --- | --- |
| 307, 308 | no | Handlers redirect after acting, and 307 is the default of Starlette and others. |
| 401 | yes | A login is checked before the handler, and a fresh token must be able to pay under the same key. |
| 407 | no | The edge removes `proxy-authorization`, so no retry can pass. A backend that gives it is passing on somebody else's answer. |
| 408 | no | Frameworks give it for a handler that is still running. |
| 411, 426 | no | The edge chooses the framing and the protocol, so a retry would get the same answer. |
| 417 | no | Apps use it for "failed". |
| 421 | yes | A server gives it by the host's name, before it routes. |
| 425 | no | The edge never sends `early-data`, so a backend that gives it means something of its own. |
| 428 | no | It comes from the handler, which may have begun the payment before it asks for more. |
| 429 | yes | A rate limit is checked before the handler, and clients send the same request again. |
| 431 | yes | The server's parser gives it. |
| 511 | no | It belongs to captive portals, so a backend can only be passing it on. |

A handler that charges and then passes on another service's 401 or 429 still has to take those off its route's list.

A stored redirect that is followed with its key on the same host gets 422, which says that the payment may have run. Letting
it through was considered and dropped: the key would reach the backend twice on the edge's own reading of a status.

**Cost.** A backend that redirects before it acts, as for a trailing slash, has to name 307 on its route.

**Test.** `redirects::a_handler_that_acts_and_then_redirects_runs_once_even_if_the_client_follows` and
`payments::by_default_only_a_status_that_means_not_applied_frees_the_key`. FastAPI under uvicorn charged once, with and
without `curl -L`.
