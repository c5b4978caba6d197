# F254: The retry of a redirected POST was refused

The client's fix tester found it. A keyless POST got a 307 to a route with `require_key`, and timed out there. The app's retry
interceptor got an unknown outcome instead of the receipt. The fix of F84 and F87 caused it, and no release has it.

**Cause.** The retry had the body of the payment and another path, so it was taken for a changed retry.

**Fix.** The call's history replays the first 307 or 308, and OkHttp follows it to the payment, which has its key. The first
request is not sent again, since its server might run it this time.

**Cost.** The replayed redirect has no body. Such a payment still cannot be resumed in a later call (F247).

**Test.** `OkHttpAnswersTest.kt`: "a retry of a POST that was redirected to a payment gets its receipt".
