# Other ways to a handler

**Problem.** A request can reach another route's handler by a lookalike path, a rewrite or another host. Each way was combined by
hand, and only the first restricted the request's terms. So a rewrite carried `cache_is_public` to a private page, and
`settle_path` to a handler that keeps no row (F3057). Nothing failed to compile when a setting was added.

**Design.** The table gives each other route one *say*, and `RouteSettings::meet` applies it. That function takes the other
route's settings apart with no `..`. Every say adds the other route's guards.

| Say | When | Terms |
| --- | --- | --- |
| Owner | The request is sure to reach that route's handler, and no route names the handler more exactly | Its terms for payments, and otherwise the safer |
| Lookalike | The request may reach it | The safer |
| Twin | Both routes take all of a backend's paths | The request's own, but the safer for the cache if the twin checks callers |
| Guard | It takes more paths than the request's route | The request's own |

| Question | Chosen | Rejected |
| --- | --- | --- |
| Does another host's route give its terms for payments? | No, the request gets the safer of both. | Yes, as after a rewrite. A backend may tell hosts apart, and that host's `backend_deduplicates` or `refused_statuses` would then run another handler twice. The same holds for `/pay.json`, and for a pool that only a canary shares. |
| Does a catch-all only add guards? | Yes, except for the twin's cache. | No exception. With `user` on `/`, a public route that rewrites to `/` would store each user's pages. |
| Under whose name is an owner's payment settled? | The owner's, if both routes send the same headers. Otherwise its own route's, which must then state that `settle_path`. | Always its own: no sweep looks under a route with no `settle_path`. Always the owner's, as the first version had it: that asked another tenant (F3360). |
| When are routes combined? | At the first request with each combination, once for each worker. `--check` tries one path for each pair of routes. | All at the start. Odd paths can bring any set of routes together. |
| A `user` with no `audience` | The settings are refused, unless they have `any_audience`. | Refusing each token that has `aud`, as RFC 7519 says. It needs no setting, but an upgrade would pass `--check` and then refuse every user. `audience = "*"` would do the same to an edge that goes back. |
| A form's `_method` | A scanner in bounded memory, which takes more for the field than any framework does. | A library's strict parser, which skips what a lenient backend reads. Reading only whole bodies, since any client can declare a stream. |
| Who owns a followed file's value? | The latest read, by its time. | The follower alone. That is simpler, but a reload would no longer revoke a key at once. |

**What failed.** The two property tests found three mistakes in the first version. Another host's rewriting route hid that
host's direct route. Its route for `/b` hid its route for `/` from the path `/B`. And `max_body` depended on the order in which
routes met, because its rule looked at `streaming`.

**Numbers.** `routes/weakest_way.rs` checks 3,000 random tables, with over 10,000 requests that reach a narrower route's handler.
A request in which no other route has a say does the same work as before.
