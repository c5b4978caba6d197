# F831: A burst of new phones had a third of its requests refused

A measurement of 7,500 phones that connect at once found it. 0.3.0 had served them late but whole.

**Cause.** The edge's ration refuses bulk requests for several seconds, and the client gave a shed request up after 1.5 s.

**Fix.** Shed requests wait in two lines, bulk and interactive, until just before their deadlines. Each line tries one every 3 s, with no new
handshake. One that is served calls two more, unless the edge names a ration. The edge is unchanged, since [more patience
there](../handshake-storms.md) had hardly helped. So earlier phones still give up.

**Test.** `shedding`, on both wires.

**Cost.** In a lasting overload a request fails after its deadline's time and not at once, and a phone sends up to two more requests in 3 s.
