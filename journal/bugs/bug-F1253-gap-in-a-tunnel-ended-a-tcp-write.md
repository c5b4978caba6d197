# F1253: Over TCP, a moment's signal in a reported tunnel ended a write

The outside test of the fixes to links found it. Two or three of 12 phones lost their write, and with 0.4.0 none did.

**Cause.** With the fix of [F1115](bug-F1115-cut-off-tcp-write-waits.md), a dial that got through the gap started the old link's last 10 s. By our reading, the idle new link then counted as answering.

**Fix.** That fix is undone.

**Cost.** F1115 is open again.

**Test.** The test of F1115, which is expected to fail, fails the suite if that rule returns.

**Left.** If the app does not call `network_changed`, such a gap can still end the write, as in 0.4.0. That is open as [F1588](bug-F1588-gap-in-an-unreported-tunnel.md).
