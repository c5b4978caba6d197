# F1079: With its only edge dead, a write waited 75 s

The outside test of the phone found it. The edge's machine was up, and its ports were closed.

**Cause.** A link was given up only if some edge answered, since silence looks like a tunnel.

**Tried, and undone.**

- Giving the link up after 10 s of refused TCP dials. Behind a relay that carries only UDP, TCP is refused all along, so a tunnel of 15 s failed a write.
- Giving it up after 20 s of silence, once ICMP had reported a closed port for two probes 10 s apart. A firewall on the way sends the same reports, so writes ended at a live edge ([F1254](bug-F1254-rejecting-network-ended-a-write.md)).
  It also kept a record for each link, and changed the rhythm of pings and probes, as a host sends only one such error a second.

**Fix.** A probe's socket reads who sent the report, and passes on only one from the edge's own address. One such report ends a link that has been silent for 20 s. The rule has no state and sets no timer. After 15 s probes and pings fall out of step by themselves, so a probe soon gets the host's one report.

**Tests.** `evidence::a_closed_port_ends_a_write_early_and_a_read_waits_for_it_to_open` and `closed_ports`, which were expected to fail. A router that rejects packets was tried by hand, in network namespaces: the write outlasts 30 s of that and is answered.

**Limits.** It takes Linux or Android. A firewall on the edge's own machine, or one that forges its address, passes for a dead edge after 20 s. The write then ends as unknown.
