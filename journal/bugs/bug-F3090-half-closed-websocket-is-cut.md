# A WebSocket whose backend had closed its direction was cut after 10 s

The outside test of the gateway found it. A client that slept for 20 s lost both sides' last messages.

**Cause.** The server gave the other direction only the handshake's time limit, although the edge still wanted it.

**Fix.** It stays for as long as the service takes what comes, which at the edge is `body_timeout`. The 10 s follow that.

**Cost.** A silent client holds its connection for that long.

**Test.** `a_half_closed_tunnel_stays_while_its_service_wants_what_the_client_sends`.
