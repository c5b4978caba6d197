# R35: A policed upload never moves to TCP

It is entry 35 of [the recorded bugs](../recorded-bugs.md), from [waiting](../waiting.md). The upload crawls, however much faster TCP would be.

**Cause.** The client notices that UDP is policed only in what it receives.

**No fix was tried.**

**Test.** The case `leads/policed_upload_stays_on_udp.py`, expected to fail.

**Later.** A slow upload has TCP measured beside it, and later requests move: see [the navigator](../navigator.md#paths-that-pass-a-handshake). `tunnels::uploads_leave_a_path_that_lets_udp_only_trickle` holds it shut.
