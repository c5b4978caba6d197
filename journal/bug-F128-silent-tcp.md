# F128: Silent TCP connections never made way

The stress tester found it. With 955 idle keep-alive clients, 17 of 20 new phones were refused. Silent phones kept TCP clients out likewise.

**Cause.** No TCP connection was ever evicted, and a new one never asked for room.

**Fix.** A new TCP connection has the worker look for room first. One that has had no request for 10 s counts as silent. The pause between searches
now follows only one that found too little.

**Cost.** None was measured. A connection is still charged in full before its handshake, so a steady flood of bare connections, each younger than 10
s, still fills the budget.

**Test.** `making_way::silent_connections_make_way_for_new_ones_of_any_protocol`.
