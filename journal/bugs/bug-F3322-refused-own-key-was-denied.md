# F3322: OkHttp said `NotProcessed` of an own key that an edge had refused

The outside test of clients showed it. A charged payment was sent again and got the edge's 401, the token request failed, and `outcomeOf` denied the payment.

**Cause.** The interceptor took the refusal for proof that nothing had run. But an edge that refuses a request has not looked up its key, as the Rust client knows.

**Fix.** Once an edge has refused a key that came with no handle, the call's failures are unknown.

**Cost.** None.

**Test.** `OkHttpOutcomesTest.kt`: "an own key that an edge has refused is not denied".
