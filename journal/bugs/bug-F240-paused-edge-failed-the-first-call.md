# F240: A paused edge failed the first OkHttp call

The client's fix tester found it. The call failed as `Tls` after 10 s, with a healthy edge on the list. The fix of F165 to F168
caused it, and no release has it.

**Cause.** The handshake that asks the app's socket factory about a certificate timed out at the paused edge, and that counted
as a refusal.

**Fix.** A handshake that is silent or cut counts as a server with no TCP, so the app's trust manager is asked, and that answer
holds for a minute. That alone left the call waiting out its read timeout, and OkHttp 3 failing, since the client saw no traffic
and so no dead edge. While a handshake is open, the interceptor now sends a stamp query every half second. The client fails over as
for any read, and the handshake starts again at the new edge.

**Cost.** Half a second before the failover begins, and a query for each half second of a slow handshake. Where TCP alone is silent,
the call still waits out its read timeout, and for a minute a socket factory that is stricter than its trust manager is not heard.

**Test.** `OkHttpTrustTest.kt`: "a paused edge does not hold up the first call". `OkHttpAnswersTest.kt`: "a handshake over TCP that is
silent is no refusal, and no acceptance", and the same for a cut one.
