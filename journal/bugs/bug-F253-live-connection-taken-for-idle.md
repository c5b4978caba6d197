# F253: A connection that only received was taken for idle

The tester of the client's fixes found it. With an event stream open for longer than the idle timeout, the next request dialled
again. The fix of F187 caused it.

**Cause.** Rest is counted from the newest packet that the edge has acknowledged. A client that only receives sends
acknowledgements, which get none.

**Fix.** Such a client adds a ping once a third of the idle timeout has passed with no acknowledgement. Counting from the last
datagram was rejected: after a suspension, old ones lie in the socket.

**Cost.** One ping in 100 s, beside an acknowledgement that leaves anyway.

**Test.** `rests::a_connection_that_only_receives_is_not_idle`.
