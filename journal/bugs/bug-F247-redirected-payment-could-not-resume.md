# F247: A POST that was redirected into a payment could not be resumed

The client's fix tester found it. A keyless POST got a 307 to a route with `require_key`, and timed out there. Resuming the app's
request with the handle got 422, or at another host a refusal.

**Cause.** The key belonged to the second URL, which the app never saw.

**Fix.** Such a handle names both URLs. When the app resumes the first, the interceptor gives OkHttp the same redirect without
sending anything, so OkHttp's rules for headers and cookies apply as before.

**Cost.** Its stored form is longer, and only the bindings of this version or later read it. The app's URL must be the same, with its query.

**Test.** `OkHttpLookalikesTest.kt`: "a POST that was redirected into a payment at https://backup.test can be resumed", and the same at one host.
