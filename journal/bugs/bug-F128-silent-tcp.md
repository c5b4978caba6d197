# F128: Silent TCP connections never made way

The stress tester found it. With 955 idle keep-alive clients, 17 of 20 new phones were refused. Silent phones kept TCP clients out likewise.

**Cause.** No TCP connection was ever evicted, and a new one never asked for room.

**Fix.** A new TCP connection has the worker look for room first. One that has had no request for 10 s counts as silent. The pause between searches
now follows only one that found too little.

**Cost.** None was measured.

**Test.** `making_way::silent_connections_make_way_for_new_ones_of_any_protocol`.

## Bare connections

That left a flood of connections which never finish a handshake, each younger than 10 s. Charging them less, or a shorter age, would only
raise the rate that a flood needs. Now every unfinished handshake makes way, oldest first. The newest keep a 32nd of the budget, or newcomers
would close each other at a nearly full edge.

**Cost.** Past 70% of the budget, a slow handshake can be closed for a newer one. A connection that has finished its handshake keeps its
10 s, since its first request may be on the way. [F340](bug-F340-flood-of-whole-handshakes.md) is about a flood of those.

**Test.** `making_way::a_flood_of_unfinished_handshakes_keeps_no_client_out`.
