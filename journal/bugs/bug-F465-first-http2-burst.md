# F465: A first burst failed at an HTTP/2 server with a low limit on streams

The fourth client tester found it. Of 60 GETs on a new client, 22 failed at a server that allows 32 streams.

**Cause.** Until the server's settings came, the client assumed 100. Refused streams then used up the budget for retries.

**Fix.** It assumes one.

**Cost.** All but the first request on a new HTTP/2 connection wait for the settings, which is at most a round trip.

**Test.** `http2::a_first_burst_keeps_to_a_limit_that_the_server_has_yet_to_state`.
