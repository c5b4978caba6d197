# F40: a handler's 307 or 408 freed its key

Superseded by [stated-refusals.md](../stated-refusals.md).

The leads tester and the payments tester found it. A handler charged and then redirected with its framework's default 307, or
timed out with 408. The edge said that it had not run, and a retry charged again.

**Cause.** The default `refused_statuses` had every status that invites another attempt, whatever apps do with it.

**Fix.** The default is now `[401]`. A status stays only if its definition says that the request was not applied, and sound apps
cannot do without it. A first fix kept 429 because rate limits usually come before the handler. That was a guess: a handler that
charged and then passed on its mail service's 429 ran twice. A second kept 421 and 431, which can be passed on in the same way.

| Status | Frees the key | Reason |
| --- | --- | --- |
| 307, 308 | no | Handlers redirect after acting, and 307 is the default of Starlette and others. |
| 401 | yes | RFC 9110 section 15.5.2, first sentence: the request "has not been applied". |
| 407 | no | The edge removes `proxy-authorization`, so no retry can pass. A backend that gives it is passing on somebody else's answer. |
| 408 | no | Frameworks give it for a handler that is still running. |
| 411, 426 | no | The edge chooses the framing and the protocol, so a retry would get the same answer. |
| 417 | no | Apps use it for "failed". |
| 421 | no | Clients may repeat it by themselves, whatever the method, and a handler can pass it on. The edge chooses the backend, so a retry seldom gets past a true one. |
| 425 | no | The edge never sends `early-data`, so a backend that gives it means something of its own. |
| 428 | no | It comes from the handler, which may have begun the payment before it asks for more. |
| 429 | no | RFC 6585 section 4 says that there were too many requests, and how long to wait before "a new request". It says nothing of what became of this one. |
| 431 | no | A handler that forwards its headers to another service can pass it on. A true one takes another request, which can have a new key. |
| 511 | no | It belongs to captive portals, so a backend can only be passing it on. |

**No fix is possible** for a handler that charges and then answers 401 against its definition. Take two
histories. In one, a login check refuses an expired token with 401. In the other, the handler charges and then writes the
same bytes. The edge sees the same in both, and so does the phone. In the first, the phone must be able to pay with a fresh
token. Whatever lets it, under the same key or a new one, charges twice in the second. Only the backend knows, so a route can
take the status off its list.

A later check of this argument found one gap: the 401 could be stored for the same credentials, and free the key only for others. That was not built. Clients answer
a 401 with a fresh token, which would still charge twice, and a 401 from a login service's outage would refuse a sound token for good.

**An empty default was tried.** It would make "once for each key" hold whatever a handler does. But the 401 for an expired token is
then stored, and is the answer to every retry. The manual of 0.2.0 tells apps to resume with a fresh token after a 401, so all of
those would stop paying, until they took a new key, which charges twice in the second history as before. So 401 stays, as the one
default that the route has not named.

A stored redirect that is followed with its key on the same host gets 422, which says that the payment may have run. Letting
it through was considered and dropped: the key would reach the backend twice on the edge's own reading of a status.

**Cost.** A backend that redirects before it acts, as for a trailing slash, has to name 307 on its route. One whose rate limit
comes before the handler has to name 429, or a limited payment needs a new key. The case of F156 needs a 429 that frees its
key, and now cannot run. Its copy, whose route names 307 and 429, passes.

**Test.** `redirects::a_handler_that_acts_and_then_redirects_runs_once_even_if_the_client_follows` and
`payments::by_default_only_a_status_that_means_not_applied_frees_the_key`. FastAPI under uvicorn charged once, with and
without `curl -L`.
