# F3155, F3160: Fresh headers were awaited inside the loop that takes events

The outside tests of the bindings and of clients showed them. In Kotlin and Swift, a token request that never returned stopped a subscription for good. In Python, short waits for an event cancelled the token request each time, so no stream opened.

**Cause.** Each language awaited the app's function in the loop that takes the library's news. So nobody took the next question after the limit of 30 s, and the function shared the fate of one wait.

**Fix.** Each question is an object with a reply of its own, and is answered in a task of its own. The next question cancels that task, so the limit stays in Rust, and a late answer reaches nobody.

**Cost.** None.

**Test.** `SubscriptionsTest.kt` and `SubscriptionsTest.swift`: "a token that never comes is given up, and asked for again". `test_subscriptions.py`: "waits that time out do not cancel the token".
