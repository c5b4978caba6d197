# F116: `backend_reads_body_first` missed paths with a name in them

The record tester found it. Graceful restarts left payments to `/users/ann/pay` in doubt, and a few with no body.

**Cause.** A body was held only at an endpoint that had been seen to ask for one, and each name made a new endpoint.

**Fix.** The setting speaks for every handler, so the edge learns once for each backend, and holds a body from the first payment
on.

**No fix is possible for payments with no body** over HTTP/1.1. The case with `--empty` left 9 of 18,977 in doubt. Take two
histories. In one, a server that is stopping closes its listener with the connection still in the queue, and its kernel resets
it. In the other, the server reads the head, charges, and dies, and the connection is reset
([a reset shows nothing](../proof-of-not-running.md)). In both the edge has written the whole request, has had it acknowledged,
and reads a reset. To send it again charges twice in the second, so the only true answer to both is unknown.

Holding something back does not part them. HTTP/1.1 has no reply to part of a head, so its last byte has the same two
histories. An empty body in chunks can be held, but a handler that has no body to read acts on the head, and would run twice.
HTTP/2 has the missing word, in GOAWAY.

**Cost.** The first write to a backend that ignores `expect` waits 1 s.

**Test.** `held_bodies::a_body_is_held_whatever_its_path_and_with_or_without_a_key`.
