# F1342: A take-over from 0.4.0 accepted a copy with an open loss

The outside test of the operator's tools found it. A paid handle ran again.

**Cause.** A store with a loss that nobody had accepted was excused from the check, but it refuses only undated keys.

**Fix.** The rule of [F1340](bug-F1340-late-copy-is-taken-over.md) has no such exception.

**Cost.** An edge of 0.4.0 must be stopped before one on a restored store takes its place.

**Test.** `witnesses::*::nor_does_it_take_an_idle_store_with_an_open_loss`.
