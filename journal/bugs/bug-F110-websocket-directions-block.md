# F110: A WebSocket's two directions blocked each other

The reports tester found it. A client that was behind in reading could not send, and its messages were lost when it left.

**Cause.** The edge wrote to an HTTP/1.1 backend only while the response was being polled.

**Fix.** A tunnel is a task with a loop for each direction. The rest of an ordinary upload is a task too. The server reads a
tunnel's client on after a write to it has failed.

**Cost.** An idle tunnel holds a read buffer of 8 KiB. Not measured.

**Test.** `websockets::a_client_that_is_behind_in_reading_can_still_send`.
