# Probes named a host that kept a healthy backend out

The outside test of the gateway found three ways. At an nginx that drops unknown hosts, a backend that started late never came in (F3189), and a scanner's first requests left one backend of three (F3190). A first request with a host of 65,530 bytes made every probe panic (F3191).

**Cause.** A backend kept the first host that it had answered in any way, or else the last that it was asked for. Only newcomers could learn one from a peer.

**Fix.** A host carries its evidence: asked for, answered, served by a peer, or served with a 2xx (`probe_host.rs`). It replaces only one with no better evidence. Every backend is offered its pool's best at each look, and a failed probe takes its host's evidence away. A host that is longer than any name is never taken.

A host that was only asked for stays as the last resort. Without it, a pool that takes only payments and has served none could never pass a probe.

**Cost.** One lock for each backend at each look. Until a pool has answered any request, a stranger's host can still fail its probes. That ends within about a second of the first proper request.

**Test.** `standing.rs`: `a_backend_that_starts_late_is_probed_with_a_host_that_its_peer_serves` and `a_strangers_host_keeps_no_backend_out`. `probe_host.rs`: `a_host_that_is_longer_than_any_name_is_never_taken`.
