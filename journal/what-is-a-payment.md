# Which POSTs get a key

Superseded in part by [one-write.md](one-write.md): no route makes a payment now.

0.1.0 took every POST for a payment. The edge refused one with no key, so a Django login, a GraphQL query and every gRPC call got
400. The client keyed them all, so a backend crash under 50 GraphQL reads left 50 keys for an operator, reads failed with the
ledger, and a streamed answer was held back until it timed out.

One fact limits every fix. A 0.1.0 client repeats any keyed POST once an edge has announced a ledger, and its key looks like an
app's. So an edge has to honour every key that it gets, and the cure has to be that fewer are sent.

| Option | Why not |
| --- | --- |
| A route ignores keys | A 0.1.0 client then pays twice on it. Declaring a route harmless to repeat would be sound, but a GraphQL endpoint takes mutations too. |
| The client keys everything and marks its own keys as optional; the route decides | The client must know whether the key counted before it may retry, and it needs that most when no answer came. |
| The edge announces its payment routes in SETTINGS | The client would have to match routes as the edge does, with hosts, nested prefixes and odd spellings. TCP has no such settings, and 0.1.0 edges announce none. |
| The client guesses from the path or the content type | It is wrong silently, in both directions. |
| **No key unless the app or the route asks** | Chosen. |

The route asks with the refusal that it already had: 400 `no_key` proves that nothing ran, so the client draws a key and sends again
within the call. That also works against a 0.1.0 edge, whose routes all ask by default. It costs one round trip, once an hour for each
shape of path. Segments with a digit count as alike, so `/rides/7/pay` teaches `/rides/8/pay`. A wrong guess only adds a key.

**That was not enough.** Most phones pay less than once an hour, so every unmarked payment met that round trip. If the edge died in it, the payment ended as unknown with no handle,
where 0.1.0 would have recovered it. We had turned the third option down because the client cannot match routes exactly, but it need not: a wrong guess adds a key, or meets the refusal.
So an edge now announces a 29-bit hash of each route that bears on keys, and the first attempt has its key. The limit is 12 routes, since quiche fails on SETTINGS of over 256 bytes.
Over TCP and past the limit, the client first asks with an `OPTIONS` query, once an hour for each shape of path. That costs an ordinary POST a round trip there, where keying it
would tie it to the ledger. Before these changes the audit's scene `unmarked` ended 38 payments with no handle, 17 of them by a short deadline. Asking a second edge afterwards whether the route requires a key would be unsound: during a change of settings the first may have run it.

A payment that nobody marked is still safe: it is sent once, and ends as unknown if the answer is lost. What it loses is recovery, which
is why the upgrade step is to set `require_key` first.

## Keyed streams

0.1.0 clients will go on keying their searches for months, so a keyed response has to stream too. But a head alone proves nothing, as a
backend may send it before it commits. Settling the key at the head, as for event streams, would record a payment that then failed.
So the edge keeps the claim, passes pieces on, and holds back only the end until the ledger has the whole. A body counts as a stream by its
type, or if it has no length and is still growing after a second. One that merely stalls is held back as before, and ends in 504.

## Which answers free a key

Only those whose definition says that the request was not applied and is to be sent again. 400 and 409 are not among them: Stripe keeps no
result for a request that fails its validation, but an edge cannot know where in another backend a 400 arose. 503 can follow a charge, when
a gateway behind the backend times out. One 409 is known for what it is: that of a backend that deduplicates, to an attempt that the edge
repeated.

## A wrong guess

The first version keyed any body that could be sent again. An open gRPC stream can, for its first 256 KiB, so on a route that requires keys
it would have waited for its own end where it used to get a prompt 400. Only a body in memory gets a key now.
