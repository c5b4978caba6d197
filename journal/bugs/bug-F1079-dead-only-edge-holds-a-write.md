# F1079: With its only edge dead, a write waits 75 s (open)

The outside test of the phone found it. The edge's machine was up, and its ports were closed.

**Cause.** A link is given up only if some edge answers, since silence looks like a tunnel.

**Fix.** None yet. Giving the link up after 10 s of refused TCP dials ended the write in time, and was undone. Behind a relay that carries only UDP,
TCP is refused all along, so a tunnel of 15 s then failed a write that used to survive. The evidence has to be of the UDP port itself.

**Test.** None in the suites.

**Cost.** None.
