# F993: A proxy was a way past `Config.pins`

The outside test of the JVM bindings showed it. Under a system proxy, a server with a trusted certificate and another key got the token.

**Cause.** Every objection handed the request to OkHttp, and only the fallback looked at the pins. So did a WebSocket or a custom `dns`, and `rootPem` was dropped in the same way.

**Fix.** The one exit to OkHttp demands a `certificatePinner` that is as strict, and checks the connection against `rootPem`.

**Cost.** Behind a proxy, an app with pins fails until its `certificatePinner` has them.

**Test.** `OkHttpExitTest.kt`: "no setting is a way past Config.pins", and the next.
