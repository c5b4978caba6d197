# F1037: A pool stayed with the first target of its CNAME

The outside test of backends found it. 35 s after an alias had moved, writes still went to its old target.

**Cause.** The name that had last answered was kept for later questions, and after an alias that was its target.

**Fix.** Every round starts at the name in the settings.

**Cost.** None.

**Test.** The edge's `names::an_alias_is_followed_when_it_moves`, which failed before.
