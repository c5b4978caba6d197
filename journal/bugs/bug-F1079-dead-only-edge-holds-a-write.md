# F1079: With its only edge dead, a write waited 75 s

The outside test of the phone found it. The edge's machine was up, and its ports were closed.

**Cause.** A link was given up only if some edge answered, since silence looks like a tunnel.

**Fix.** A refused TCP dial shows that there is no tunnel. After 10 s of those the silent link is given up. With no TCP, or a machine that says
nothing, the wait is as before.

**Test.** `changing_links::closed_ports_end_a_write_at_the_only_edge_and_a_read_waits_for_its_return`.

**Cost.** A firewall that drops UDP and refuses TCP for that long ends an open write too.
