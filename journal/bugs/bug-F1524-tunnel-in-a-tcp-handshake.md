# F1524: a tunnel in a TCP handshake was the link's round trip for good

The outside test of the clients and bindings found it. After a tunnel of 6 s in the handshake and 20 sound requests, a rate-limited request
with a timeout of 4 s was rejected at once, and a frozen edge was left after 10.5 s in place of 3.2 s.

**Cause.** Over TCP the round trip was set once, to half the handshake.

**Fix.** It is the least of that and the time of any answered request or awaited ping. An outage or a backend can only add to each.
If the handshake gives more than 1 s, the client also pings an edge once, since all of a link's requests may have slow backends.

**Cost.** That ping. A link that was once fast keeps its short round trip when it slows down, as one that was dialled while fast already did.
A server that is no edge, or speaks HTTP/1.1, is not pinged, so there only a quick response corrects the handshake.

**Test.** `changing_links::a_tunnel_in_a_tcp_handshake_does_not_delay_a_later_failover`.
