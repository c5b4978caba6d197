# F187: A POST in the last round trip before the idle timeout ended as unknown

The core tester found it, on a clean path of 300 ms. The request met a stateless reset, and had never run.

**Cause.** Both ends use the same timeout, and the client took requests until its own timer fired. The edge's starts half a
round trip sooner, and the request needs another half.

**Fix.** Before it picks a connection, the client looks at when the newest packet that the edge acknowledged left. The edge's timer
cannot have started sooner. If that is within a second and three round trips of the timeout, it retires the connection and dials
again. The edge is not blamed, and open requests go on.

**Cost.** A handshake for a request that comes in that margin. Also one for a request after five minutes in which the phone sent only
acknowledgements, as under a busy event stream, though that connection is alive. Not measured.

**Tests.** `rests::a_post_is_answered_however_near_the_idle_timeout_it_starts`, and
`a_connection_serves_on_after_any_shorter_rest` for the other side.
