# F1119: A fourth change of network in one tunnel ended an open write

The outside test of clients found it. With `set_networks`, the third change did.

**Cause.** Each move spends one of three spare connection IDs, and only the edge has more.

**Fix.** The last spare is kept until the edge is in reach. Meanwhile each packet leaves as a probe, which names no connection, and an answer starts the move.
More IDs would only move the limit, and using one twice would let an observer follow the phone. Short probes alone stranded the connection behind a firewall
that drops them, so every eighth is as long as a hello.

**Tests.** `spare_ids`.

**Cost.** Such a move takes one more round trip.

**Limits.** It takes a Larkwire server and a `Client`. `Connection::rebind` moves at once.
