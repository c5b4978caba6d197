# F1250: The server ended an HTTP/2 connection at its 1,025th stream error

The outside test of clients named it as a lead, and a test with malformed requests showed it. A proxy that shares one connection among its clients would lose all that was open on it.

**Cause.** h2 counts the resets that it sends of its own accord over a connection's life, as a guard against floods.

**Fix.** The server counts them too, and at 512 asks the client to use a new connection. The guard stays.

**Test.** `resets::a_connection_with_many_stream_errors_is_renewed_before_they_end_it`.

**Cost.** A handshake for each 512 such errors.
