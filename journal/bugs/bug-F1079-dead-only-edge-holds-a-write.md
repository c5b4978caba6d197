# F1079: With its only edge dead, a write waits 75 s (open)

The outside test of the phone found it. The edge's machine was up, and its ports were closed.

**Cause.** A link is given up only if some edge answers, since silence looks like a tunnel.

**Tried, and undone.**

- Giving the link up after 10 s of refused TCP dials. Behind a relay that carries only UDP, TCP is refused all along, so a tunnel of 15 s failed a write.
- Giving it up after 20 s of silence, once ICMP had reported a closed port for two probes 10 s apart. A firewall on the way sends the same reports, so writes ended at a live edge ([F1254](bug-F1254-rejecting-network-ended-a-write.md)).
  It also took Linux or Android and one network, and pings had to slow down, probably because a host sends only one such error a second.

**Next.** Count only reports that come from the edge's own address. A firewall on the edge's machine would still pass for a dead edge.

**Tests.** Expected to fail: `evidence::a_closed_port_ends_a_write_early_and_a_read_waits_for_it_to_open` and `closed_ports`.
The read's half is `evidence::a_read_waits_at_a_closed_port_until_its_edge_has_restarted`, which passes. Its first form opened the port to the same server, whose handler never answers that attempt.
