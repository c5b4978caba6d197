# F83: A stall made each phone handshake again with its only edge

The record tester found it. After a stall of 3 s, ten phones had made 10 to 13 more handshakes.

**Cause.** After about 2 s of silence the client dials the same edge over TCP, since UDP may have been blocked. When the stall
ended, dials under way were left to finish in the hope of a standby, although one to the same edge can never be that.

**Fix.** They are dropped if one is to the edge that has just been heard. The dial itself stays: until something answers, a stall
and a blocked port look the same, and the client must get past the port.

**Cost.** After such a stall a dial to another edge is dropped too, so there may be no standby until the next.

**Test.** `reach::a_dial_of_the_same_edge_is_dropped_when_the_stall_that_caused_it_ends`.

**Left.** The tester's case still shows, with 9 more handshakes. Its TCP relay accepts at once, so the server's hello and the end of
the stall reach the client together, as they would behind a carrier's TCP proxy.

**Later.** A TCP dial whose first answer was held up now pauses for 200 ms before it finishes its handshake, so that the silent link is heard first.
