# F1252: Waiting tiles met a short stall limit

The outside test of the fixes to links found it. With a `body_stall` of 10 s and no fault, half of 30 tiles timed out.

**Cause.** The fix of [F1080](bug-F1080-slow-burst-loses-its-last-tiles.md) sent a waiting response's head, which started that limit, and sent the next bytes too late for it.

**Fix.** That fix is undone.

**Cost.** F1080 is open again.

**Test.** The test of F1080, which is expected to fail, fails the suite if that rule returns.
