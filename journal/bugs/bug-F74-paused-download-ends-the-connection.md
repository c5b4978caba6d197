# F74: Over TCP, pausing a response in small writes ended the connection

The client tester found it. The client closed with `too_many_data_frames`, and an unrelated POST became unknown.

**Cause.** h2 ends a connection on which many short frames lie unread. The server gathered them, and the client did not.

**Fix.** Both now use `http2::receive`, which gathers frames as they come and returns credit only as the body is read.

**Cost.** One more copy of each body's bytes.

**Test.** `wires::a_response_in_small_writes_can_be_paused`.
