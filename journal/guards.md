# A guard applies unless a request shows that it cannot

**The problem.** Three settings did less than their names said, and outside tests showed each. With `user`, a POST with no token got 200, since only payments and cached reads were checked. With a limit of 3 an hour and the default `by`, 50 of 50 requests on new connections passed (J87). And nginx compresses with no `vary`, so a browser filled the cache with gzip that a phone took for JSON.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Which requests need the token? | All but a preflight | A list of methods: it had needed rules for `post`, overrides and `_method`, and still left writes open. |
| What is a preflight? | OPTIONS with `origin` and `access-control-request-method`, no body and no override | Any OPTIONS: frameworks route the others to handlers. Answering it at the edge: the edge does not know the backend's policy. |
| What does a limit count by default? | The verified user, and the edge does not start without one | The address: a carrier puts thousands of phones behind one. The connection: a client dials again. |
| What counts a preflight, under a limit by user? | Its address, apart from all users | Its connection, or nothing: it is the one request that needs no token, so it would be the way round the limit. The cost is that browsers behind one address share their preflights. |
| Is a bad token counted? | Only by a limit that needs no user, which comes first | Counting it for the user that it names would let anyone use up another's allowance. |
| What of a payment whose token has expired? | 401, and a replay under the next token | Letting its secret stand in: a handle would then outlast a login that was revoked. |
| What does a coded response vary by? | The exact `accept-encoding` | Parsing the offers would share more, but would guess at the backend's choice. Unpacking at the edge costs CPU on each hit. |
| What does a range of a coded response get? | The whole, with 200 | A part: on-the-fly gzip need not give the same bytes twice. |

**Cost.** A route that mixed public paths with `user` must be split, and a browser's WebSocket needs a route without it. If a backend sends no `vary`, the first plain response replaces the coded ones, and all clients then get it.
