# F1254: A network that rejected packets ended a write at a live edge

The outside test of the fixes to links found it. The write ended as unknown after about 30 s. With 0.4.0 it was answered after the outage.

**Cause.** The fix of [F1079](bug-F1079-dead-only-edge-holds-a-write.md) took any report of a closed port for a dead edge, whoever sent it.

**Fix.** That fix is undone.

**Cost.** F1079 was open again, until only reports from the edge's own address counted.

**Test.** See F1079.
