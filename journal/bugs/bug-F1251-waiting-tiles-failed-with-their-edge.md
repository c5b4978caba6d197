# F1251: An edge's crash or drain failed every tile that was waiting

The outside test of the fixes to links found it. With a header that differs in each response, 28 of 40 reads failed though a second edge was up. 0.4.0 failed one.

**Cause.** The fix of [F1080](bug-F1080-slow-burst-loses-its-last-tiles.md) gave the app each waiting response's head, which a second fetch then had to match.

**Fix.** That fix is undone.

**Cost.** F1080 is open again.

**Test.** The test of F1080, which is expected to fail, fails the suite if that rule returns.
