# F195: A request that was shed over TCP got a 503 with no reason

The second core tester found it, with 40 slow POSTs on one HTTP/2 connection.

**Cause.** The server sheds a request before the edge sees it, and its own answer had no body.

**Fix.** It has the text and the headers of the edge's `edge_busy`.

**Cost.** An HTTP/2 client that gives no credit keeps such a stream open, within its limit on streams.

**Test.** `framing::a_request_that_is_shed_over_tcp_is_told_the_reason`.
