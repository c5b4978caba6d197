# F1125: After the ledger got a new identity, a connected phone of 0.1.0 failed every POST

The second outside record of requests under faults showed it: 28 of 28 new payments ended as unknown. This is fixed only in part.

**Cause.** The edge tells such a phone `unknown` for `stale`, and that release takes a new stamp only from `stale`.

**Fix.** Over HTTP/3 that answer comes with GOAWAY, and the next connection's settings have the new stamp.

**Cost.** One handshake for each such connection.

**Test.** `refusals::an_edge_retires_the_connection_of_a_phone_that_it_cannot_tell_of_a_stale_stamp`.

**Left.** The payment that meets the stale stamp still ends as unknown. Over TCP nothing has changed.
