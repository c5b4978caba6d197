# F340: A flood of whole TLS handshakes closed idle phones and kept new ones out

It came from reading the fix of [F128](bug-F128-silent-tcp.md), and the test then showed it. With a budget of 16 MiB, a flood of TCP connections
closed a phone that had been idle for 11 s, and the next new phone was refused.

**Cause.** A finished handshake is safe for 10 s and is charged 192 KiB, and a phone with no request makes way after 10 s.

**Fix.** TCP has a claim to half of the room. Past that, no phone is closed for being silent unless another phone needs its place, and a new
phone replaces the TCP connections that have had no request for longest, whatever their age.

We first let connections that had never brought a request make way before all others. One request on each gets around that, and a crowd of
real clients closed each other, as five tests of limits showed.

**Cost.** An edge that is full and mostly TCP refuses a new TCP client where it used to close an idle phone. A flood can still replace idle
phones until it holds that half, and competes with other TCP clients on equal terms: nothing tells it from a crowd of them.

**Test.** `making_way::a_flood_of_whole_handshakes_closes_no_idle_phone_and_keeps_none_out`.
