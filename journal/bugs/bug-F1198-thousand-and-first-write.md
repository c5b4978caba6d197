# F1198: writes with no key failed at a connection's 1,001st request to Hypercorn

It was on the list of known bugs, as what the same limit for payments had left open.

**Cause.** By default Hypercorn ends an HTTP/2 connection at that request, and answers none that is open. Only payments were counted.

**Fix.** A connection carries at most 1,000 writes of any kind. Reads are not counted, since they can be sent again.

**Test.** `http2::no_connection_carries_over_a_thousand_writes_with_no_key`, which was expected to fail before. It has a mock backend.

**Cost.** A new connection for each 1,000 writes or streams. Not measured.
