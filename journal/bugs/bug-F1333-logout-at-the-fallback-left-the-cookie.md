# F1333: A logout at the fallback host left the old user's cookie

The outside test of phones found it. After Alice signed out and Bob signed in, the app sent both sessions.

**Cause.** A `Domain` that covered only the fallback host was removed. `JavaNetCookieJar` keeps such a host-only cookie beside the one with a domain that an edge brought.

**Fix.** The `Domain` is moved to the app's own host. A parent domain is moved to that host's parent of the same degree, short of a public suffix.

**Cost.** Such a cookie now goes to that domain's other hosts too, as an edge's does. A server that gives the two hosts unlike scopes still gets two cookies.

**Test.** `OkHttpInstallTest.kt`: "it has the scope that an edge's would, and so replaces that".
