# F660: one packet from a forged address chose the client's address

A second reader found it in the code, before any release of the limits that rely on that address. In 0.3.0 it already reached `x-forwarded-for`.

**Cause.** A request took the connection's current address, and QUIC follows a move before it has validated it. So a phone could send one request from a listed balancer's address,
with an `x-forwarded-for` of its choice, or use up a stranger's rate.

**Fix.** A request takes the last address at which the peer has answered. For one round trip after a real move, that is the former one.

**Test.** `multipath::an_address_is_the_peers_only_once_it_has_answered_there` shows the two addresses differ after a forged move and on a forged second path. No test forges a packet to a whole edge.
