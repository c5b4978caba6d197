# F323: A second token request was refused

The tester of [F87's fix](bug-F87-signed-retry.md) found it. The call ended as unknown after a first token and a 401.

**Cause.** The 401 was asked of each earlier write, and the first token had a 200.

**Fix.** It is asked of the app's request. Two token requests to one path are still refused.

**Test.** `OkHttpFollowUpsTest.kt`: "a payment is sent again after a 401 and a token request that is the call's second".
