# F337: An HTTP/1.1 client got no trailers from a POST's response that had a length

The record tester found it.

**Cause.** The layer that holds back a response's last byte dropped trailers, since HTTP/1.1 has none after a length. But a client that sends
`te: trailers` gets chunks. The wait for an empty body dropped them too.

**Fix.** Both pass them on, and the server decides. Not holding the byte for such a client was rejected: the edge would have to repeat the
server's choice of framing, which also depends on the version.

**Cost.** None.

**Test.** `tcp_clients::the_trailers_of_a_writes_response_with_a_length_reach_an_http1_client`.
