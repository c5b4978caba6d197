Replaced by [edge-or-plain-server](edge-or-plain-server.md).

# End marks

## The problem

A body with no length is whole if its framing ends cleanly. Behind an HTTP proxy that framing is the proxy's. nginx with HTTP/1.0 upstream and HAProxy 2.6
end a broken response cleanly (F1122, F1123), and HAProxy 2.6 passes a cancelled upload on as an ended one (F1124).

## Options

Only the chosen ones were built. The others were weighed by reading.

| For responses | Outcome |
| --- | --- |
| A trailer | HTTP/1.0 has none, so every whole body would fail there |
| A status query after a payment | It leaves out downloads, and a settled payment can still be cut |
| Hold each response until it has a length | Ends streams |
| A fixed suffix | The reader must hold back what may be its start, which stalls a stream |
| **A content coding of pieces with lengths** | Chosen. The response says that it has the coding, so earlier edges and plain servers need nothing. `vary` keeps it from other clients of a cache |

| For payments | Outcome |
| --- | --- |
| The same coding | One proxy may lead to edges of two releases, and the earlier would give its backend the coded bytes |
| A trailer | A proxy that drops it would fail every such payment |
| **The client holds the body, and sends its length** | Chosen. Every edge checks a length, waits for a payment's whole body anyway, and leaves the length out of the fingerprint |

## What it costs

- Each request to a peer that is not Larkwire has one more header, and each piece of a coded response four more bytes.
- A proxy does not compress a coded response. The backend can.
- Behind a proxy, a payment with no length leaves only once it has ended, and is refused past 16 MiB or a higher `ReplayLimit`.

## Other uploads (F1200)

Holding one would hang a route's stream, whose writer waits for answers, and would not cover a long one. So it gets the coding, in a form that fails safe: every released
edge refuses an unknown `larkwire-query` before it calls a backend. That refusal alone would fail every such upload at an earlier edge, so the client also asks first, once
for each connection. The refusal is left for a proxy that mixes releases.

**We built that, and took it out.** It failed safe at edges only: a server to which the proxy sent the upload past the edge stored the coded bytes (F1330).

## Ranges and early data (F1201)

A cache can cut a range out of the coded bytes. The edge now flags a 206 that it coded itself, and the client repeats a read whose coded 206 has no flag, without its range.
At first the repeat kept the range and left out the mark, and so could get a range of a cut body.
`no-store` is not enough: a proxy can cut a range from one that it does not store.

Early data leaves before the peer has named itself, so a ticket remembers whether its server did. Our first version asked the connection, which knows nothing yet, and would
have had every direct edge code its answers.

## Caches and compression (F1300, F1301, F1304)

The first version relied on `vary` alone, and put the mark over any coding. A 304 replaced the `vary`, and proxies could not undo a gzip that they had asked for.
The rule now is that a coded response is for one phone: no proxy may store or recode it, and it holds only codings that the phone reads.
Leaving cacheable responses unmarked would have kept proxies' caches filled, and brought F1122 back for downloads.

## Recoding (F1303, F1309)

A proxy that packs or unpacks a body drops its length. The rule is that no proxy recodes what an edge sends to a phone. Only the chosen design was built.

| Design | Outcome |
| --- | --- |
| Take a gzip's own end as the proof | A proxy that compresses writes that end itself, and can do so after a cut. A cut between two members, or before the first, leaves a valid body. Phones would need brotli and zstd too |
| Repeat the length in a header | The phone would have to decode whatever the proxy applied |
| Mark responses with a length too | Ends all caching in proxies |
| `no-transform` alone | Not every proxy heeds it |
| **Also name the coding `identity`** | Chosen. The bytes stay, so caches, ranges and other clients are unharmed |

A gzip that the phone did not ask for could have gone under the mark as it is. An app behind nginx's `gunzip` would then get packed bytes where it had text, so the edge unpacks it.

HAProxy 2.6, nginx 1.22 and Caddy 2.6 each got ten kinds of response, with compression on. All 30 whole bodies were right, and all 30 cut ones failed.

## What is left

- An upload that is no payment has no proof of its end.
- Phones and edges up to 0.4.0, and other clients, know no mark.
- A proxy that recodes in spite of both `no-transform` and a named coding would drop a length. None of those three does.
