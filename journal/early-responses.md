# Uploads that are answered early

Superseded by [whole-writes.md](whole-writes.md).

**Problem.** An HTTP/2 backend answered 200 at once and read the body 300 ms later. It got 114,688 of 200,000 bytes and a
reset, and the client saw 200. The edge took the end of a response for the end of the exchange. Following the bytes showed
five places where they could be lost, and HTTP/1.1 had them too.

| Where the bytes were | What lost them | Now |
| --- | --- | --- |
| At the edge | The upload was dropped with the response | It goes on in a task after a success |
| In the kernel, on the way to the backend | Connections close with a reset | After a large body, HTTP/1.1 closes gently |
| In the backend's HTTP/2 library | It drops unread data with its connection | The edge sends GOAWAY and lets the backend close, for up to 30 s |
| At the client | A command exits once its response has ended | The end of the response waits for the upload. A 204 has only a head, so that waits |
| Still being sent | `body_timeout` ran although the upload moved | Movement in either direction counts |

**Left alone.** A gRPC call that the backend has ended is over, even if the client's side is open, so its trailers do not
wait. Our first version made them, and hung a test. A payment's body is in memory, so its response does not wait either, and an
edge that stops in that moment still loses the rest. After an error status the upload is dropped, as RFC 9112 section 9.5 asks.

Real Node 20 backends that read 300 ms after answering got 12 of 12 uploads whole over each protocol (three sizes, four clients). At 00a40c0, 8 and 4 did.

A gentle close holds a port for a minute, and a plain POST over 4 KiB takes a connection of its own. So by arithmetic about 470 of those a second to one backend would use up Linux's default range of ports. We did not measure that.

Reusing such an HTTP/2 connection would need its window, which h2 does not show. Parking it for a fixed time would hold
30,000 sockets at 1,000 uploads a second. With GOAWAY most backends close at once.

## Chromium

A 3 MB POST over HTTP/3 that was answered with 404 or 413 hung in Chromium, in 10 of 10 tries. The edge sent the response and
STOP_SENDING with `H3_NO_ERROR`, as RFC 9114 section 4.1 allows. nginx passed 20 of 20, but only because it stores an upload before it
forwards it. With `proxy_request_buffering off` Chromium timed out behind nginx too, so the fault is Chromium's. curl 8.14 also lost one such
response from the edge. So the edge now reads and discards the rest of a third-party client's upload, if its length
was stated: 20 of 20. Our own client is still told to stop, which saves its uplink.
