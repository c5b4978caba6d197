# F321: A token request with a key barred the payment's retry

The tester of [F87's fix](bug-F87-signed-retry.md) found it. After a 401 the payment ended as unknown, and never ran.

**Cause.** Only a write with no key passed for a token request.

**Fix.** One that follows the app's 401 does too.

**Test.** `OkHttpFollowUpsTest.kt`: "a payment is sent again after a 401 and a token request that has its route's key", and a drawn one.
