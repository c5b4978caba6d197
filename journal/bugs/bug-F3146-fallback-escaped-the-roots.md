# F3146: The fallback host was not held to `rootPem`

The outside test of the bindings showed it. With no edge in reach, a server that only OkHttp's wider trust accepted got the API's token.

**Cause.** The list of roots that OkHttp's connection must pass was filled only by an objection, and a request at the fallback host raises none. Swift had the same gap: it left requests to the system in the mode `off`, or if they ruled out a network, whatever `rootPem` said.

**Fix.** The fallback host passes the same check as every other way to OkHttp. One that fails it counts as out of reach, so the request waits for an edge, and the log says why. Swift treats `rootPem` as it does pins, unless the app's delegate judges trust.

**Cost.** An app with a private root must add the fallback host's root to `rootPem`. A Swift app with a `rootPem` stays on Larkwire's TCP while it is off, and its WebSockets to the API need another session.

**Test.** `OkHttpInstallTest.kt`: "a fallback host that the app's roots refuse is sent nothing". `TrustTest.swift`: "the system, which knows no rootPem".
