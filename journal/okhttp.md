# Where in OkHttp does Larkwire go?

Superseded by [one-write.md](one-write.md) from "A second `proceed`" on.

## The problem

The first interceptor answered from the last application interceptor, so everything below it never ran: follow-ups,
cookies, the cache, pins, proxies and network interceptors. It had its own redirects and gzip. Three faults came of that.
A wrong pin gave 200 and a cookie login 401. A 303 whose GET failed was reported as not processed, after the charge. And
it kept nothing between two `proceed` calls, so a retry interceptor paid twice.

## Options

| Option | Why not |
| --- | --- |
| Write cookies, the authenticator and redirects again in the interceptor | The cache has no public way in, and the rules differ by version: OkHttp 3 follows no 307 of a POST, and 4.12 does. |
| Leave every call with such settings to OkHttp | Most apps have a cache or an authenticator, so few would use Larkwire. |
| A network interceptor | OkHttp has connected by then, and insists on one `proceed`. |
| A `SocketFactory` that speaks HTTP/1.1 to OkHttp | OkHttp would want TLS over it, and outcomes and handles cannot cross a socket. |
| A `Call.Factory`, or `install(client)` | The released `addInterceptor` line would stay unsafe, and `newBuilder()` changes settings later. |
| **Replace the connect stage in the call's own list** | Chosen. |

OkHttp builds a mutable list of stages for each call. The interceptor finds it by type and puts a `Transport` in the place of
`ConnectInterceptor`. OkHttp's stages already cope with a response that has no connection, since a cache hit is one. The
transport lives as long as the call, which gives the payment history a home. The price is reflection: R8 needs rules, and an
unknown OkHttp fails loudly. One compiled copy passes the same tests on 3.13.1, 4.12.0 and 5.5.1.

What reading OkHttp's source showed to need care:

- OkHttp 3.13 retries a failure while routes remain, and Larkwire uses none up. Failures pass that stage inside a `ProtocolException`.
- The cache cannot store an `https` response with no handshake, so there is an empty one.
- With no connection, 4 and 5 send `callEnd` and stop the call timeout at the head, and 3.13 never sends it. A rollout would
  have compared Larkwire's time to the head with OkHttp's to the last byte. `Events` holds `callEnd` back.
- In OkHttp 5 an interceptor can change pins or the proxy for one call, so settings are read from the chain first.

Checking OkHttp's pins against the edge's certificate after the fact was rejected: the request has gone by then, and a
retry may meet another edge. So Larkwire's own pins must be at least as strict, or the call is left alone.

## A second `proceed`

A POST with no key has no ledger behind it, and the transport cannot tell a payment from a query.

| Option | Cost |
| --- | --- |
| Key every POST | Reads depend on the ledger and end up in doubt, which the client has just stopped doing. |
| Send it again, as OkHttp would | It charges twice. |
| Refuse | A retry interceptor turns a plain 500 into an exception. |
| **Give the first response again, and refuse if there is none** | Up to 256 KiB for each call. A query that should be repeated needs a tag. |

After a failure or a 5xx, the same method and path count as a repeat, since a retry may carry a new timestamp or host.
After a success the URL and body must match too, so that a token refresh on one GraphQL path stays its own request.
Both guesses went wrong, and [F84](bugs/bug-F84-backup-host.md) replaced them.

A success is replayed only to the app's own request, of which a call has one. An interceptor that sends its own write twice may mean
both, as with a second token, so that is refused. The test is "an interceptor's own write is not answered with the response to its last".

## Crossing the interceptors

Three waves of patches to the rules of likeness each caused new bugs. `OkHttpStacksTest.kt` now crosses 24 interceptors, alone and in pairs, with each place for Larkwire's,
three bodies, nine ways to mark a payment, and a failure of the payment or its token request. It checks the backend's record of keys against the call's outcome.

It found three faults that no tester had: [F452](bugs/bug-F452-handle-came-and-went.md), a second charge beside [F415](bugs/bug-F415-token-lent-its-handle.md), and a `REPEATABLE` token request that kept the
key if a signer gave it the payment's bytes. Its exceptions are the stacks in which Larkwire is shown the same as in one that must work. Each is a known issue.
The suite runs a fixed sample of 1,200, and `STACKS` asks for more.
