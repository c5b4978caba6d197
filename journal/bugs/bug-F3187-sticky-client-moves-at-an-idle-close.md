# An idle close sent a sticky client to another backend

The outside test of the gateway found it. With Node's defaults and pauses of 5 to 7.5 s, 11 of 56 requests went to a backend without their session.

**Cause.** A second attempt avoided the backend of the first, and that outranked the client's own backend. A closed idle connection, a GOAWAY and a read that crosses a close all end a first attempt.

**Fix.** In a sticky pool only a backend's health moves a client. The second attempt takes a new connection to the same backend, and goes elsewhere if that is refused.

**Cost.** If a backend takes connections and breaks each, its clients' reads get 502 until a probe has taken it out.

**Test.** `standing.rs`: `a_sticky_client_stays_with_a_backend_that_closes_a_kept_connection`.
