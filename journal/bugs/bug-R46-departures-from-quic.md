# R46: The engine departs from some of QUIC's rules

It is entry 46 of [the recorded bugs](../recorded-bugs.md), from [the table of conformance](../../crates/quic/conformance.md). It moves despite `disable_active_migration`, its path challenges do not back off, and its probe timeout stops doubling. **It is open.**

**Cause.** Each was chosen so that a phone on a lossy link keeps its connection. [The protocol](../../docs/protocol.md#limits-and-departures-from-the-rfcs) lists them all, with the reasons.

**No fix was tried.** None loses data or hangs.

**Test.** `a_client_does_not_move_if_its_server_forbids_that`, `challenges_back_off`, `the_probe_timeout_goes_on_doubling`, expected to fail.
