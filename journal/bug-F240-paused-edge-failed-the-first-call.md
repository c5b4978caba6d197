# F240: A paused edge failed the first OkHttp call

The client's fix tester found it. The call failed as `Tls` after 10 s, with a healthy edge on the list. The fix of F165 to F168
caused it, and no release has it.

**Cause.** The handshake that asks the app's socket factory about a certificate timed out at the paused edge, and that counted
as a refusal.

**Fix.** A handshake that is silent or cut counts as a server with no TCP, so the app's trust manager is asked. The request is
then sent, and fails over as any other. That answer holds for a minute, not an hour.

**Cost.** The call still waits out its read timeout first, where 0.2.0 took 124 ms. For that minute a socket factory that is
stricter than its trust manager is not heard, as with any server that takes no TCP. OkHttp 3 shows no trust manager, and still
fails.

**Test.** `OkHttpAnswersTest.kt`: "a handshake over TCP that is silent is no refusal, and no acceptance", and the same for a cut
one.
