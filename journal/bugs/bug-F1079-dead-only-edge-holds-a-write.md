# F1079: With its only edge dead, a write waited 75 s

The outside test of the phone found it. The edge's machine was up, and its ports were closed.

**Cause.** A link was given up only if some edge answered, since silence looks like a tunnel.

**Fix.** The sockets of probes ask for ICMP errors. A link is given up once it has been silent for 20 s, and two probes that are 10 s apart have met a closed port.
Reads and payments go on waiting for a new link.

**What failed.** Refused TCP dials are no evidence: behind a relay that carries only UDP, a tunnel of 15 s then failed a write.
Demanding an unbroken run of ICMP passed on loopback and failed between namespaces. We put that down to Linux's ration of one error a second, which pings can take.
So probes now fall out of step with pings, and pings slow down after a refusal.

**Test.** `evidence::a_closed_port_ends_a_write_early_and_a_read_waits_for_it_to_open`.

**Cost.** A firewall that rejects UDP for 20 s and then relents ends an open write as unknown.

**Limits.** It takes Linux or Android, and one network. One of two may reject UDP while the other is in a tunnel.
