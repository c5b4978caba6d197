# F76: Over TCP, a slow reader made a healthy edge look dead

The client tester found it. An event stream ended with "the edge stopped answering" while the app read a download slowly.

**Cause.** The client assumed that hyper pings after a second with no read from the socket. hyper counted the app's reads of
buffered data as life.

**Fix.** The clock that measures the silence now also sends the ping.

**Cost.** None seen.

**Test.** `wires::a_slow_reader_does_not_make_its_edge_look_dead`.
