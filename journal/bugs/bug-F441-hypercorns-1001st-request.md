# F441: Hypercorn left payments in doubt at each 1,001st request

The core tester found it. Four clients made 1,200 payments through Hypercorn over h2c, with its defaults, and two were charged and left in doubt. 0.2.0 has it too.

**Cause.** Past `keep_alive_max_requests` Hypercorn sends GOAWAY, runs that request, and can answer none that is open. The edge used a connection
for any number of requests.

**Fix.** A connection carries 1,000 payments at most. Payments share connections only with each other, so Hypercorn's default is never passed.

**Left.** The fault is Hypercorn's, and no server announces such a limit. A lower one, or a connection of other requests, still meets it. Those fail
with 502 or are sent again, so the manual says to raise the limit. Renewing their connections too would cost every busy backend many handshakes a second.

**Cost.** A new connection for each 1,000 payments of a worker.

**Test.** `http2::no_connection_carries_over_a_thousand_payments` failed without the fix.
