# F264: An idle edge refused HTTP/2 streams below its limit

The tester of the wire's fixes found it. Of 200 gRPC streams on one connection, 16 got 503.

**Cause.** Interactive requests get a quarter of a connection's share, and another quarter is for QUIC's buffers. Over TCP that one lay unused,
while each request was charged for its window out of the first.

**Fix.** Over TCP interactive requests get both quarters, and the least of both. Running the tests of limits over HTTP/2 had shown the same cause
in a full edge, where an upload's window alone was more than the least, so that none could start.

**Cost.** One TCP connection can hold all of its share, where it held three quarters.

**Test.** `making_way::an_idle_server_runs_as_many_http2_uploads_as_it_announces` and
`every_protocol::http2::connections_are_refused_before_the_budget_is_broken_and_admitted_again_after`.
