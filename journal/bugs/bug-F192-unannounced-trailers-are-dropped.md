# F192: Trailers that were not announced never reached an HTTP/1.1 client

The second core tester found it. A trailer that reported a failure was dropped from a whole 200, though the client had sent `te: trailers`.

**Cause.** hyper writes only the trailers that the head's `trailer` field names, and none after a body with a length.

**Fix.** The layer below hyper adds them to the last chunk. The body first waits until hyper's buffer is empty, so no data can be taken for that chunk.

**Cost.** A client that sends `te: trailers` gets chunks in place of a length.

**Test.** `framing::an_http1_client_that_asks_for_trailers_gets_them_unannounced`.
