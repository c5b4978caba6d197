# F108: A body with no length went in chunks, and Django read none of it

The reports tester found it. Ten bytes with no length came 300 ms after their head. Django answered 200 to an empty body.

**Cause.** The edge waited 100 ms for a body to turn out small, and sent any other in chunks.

## The first fix, and why it was not enough

It waited for as long as the body moved, up to 4 KiB, or 1 MiB for forms, JSON and XML. We argued that no more was possible. A backend that
answers 200 and reads the chunks afterwards sends the same bytes as Django behind a server that discards them, and the manual promised the first
a success, and that bodies stream. That holds, but it shows only that no default serves both. It had chosen the one that loses data.

## The fix

For a pool with HTTP/1.1 backends, a body of any type is read whole up to 16 MiB, and goes with a length. It is charged for as long as it is held,
as bulk past 64 KiB, so it stops at 80% of the budget and closes no connection.

A longer one goes in chunks, and a success counts only if it comes after the last of them. The kernels on the way hold a few MiB of what nobody
reads, so Django's answer comes earlier, and becomes 502 `unread_chunks`. No timing decides that. Refusing long bodies was rejected, since
OkHttp's uploads of 300 MB work today. So was a file on disk, which is another resource to bound.

gRPC and event streams still pass at once, since their handlers cannot work without chunks. `backend_reads_chunks` lets every body do so.

**Cost.** Without that setting:

- An upload with no length reaches its backend only at its end or at 16 MiB. One that waits for its response gets 408.
- It gets 411 if it has trailers, or if its connection's share cannot hold it.
- A backend that answers more than 16 MiB early, and does read on, gives 502.

Tests that stream to an HTTP/1.1 backend now set it, with the same assertions.

Django under gunicorn's sync and threaded workers then read all of 8,192 and 16,000,000 bytes from curl, and 16 MiB and a byte or 40 MB got 502. A
WSGI app that reads chunks got all of 300 MB.

**Test.** The five in `unsized_bodies`, of which four failed before, and
`crossings::a_backend_gets_all_of_a_body_or_the_client_gets_no_success`.
