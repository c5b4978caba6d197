# F1001: The fallback host got no cookies

The outside test of the JVM bindings showed it. A user who had logged in through an edge got 401 there.

**Cause.** The jar was asked for the fallback's URL.

**Fix.** That of [F998](bug-F998-fallback-left-cache-stale.md).

**Cost.** None known.

**Test.** `OkHttpExitTest.kt`: "and one jar of cookies".
