# F391: A token request that shared a payment's empty body became the payment

The tester of the client's fixes found it. `status` reported the token, with nothing charged. The fix of F353 caused it.

**Cause.** An empty body was still enough to restore the tag `PAYMENT`, and to choose the call's handle.

**Fix.** Both ask for what a key asks for.

**Cost.** Its tester showed that a payment with an empty body can now lose its handle at a second path (F414), and that a token request which fails still lends its own (F415). The payment is refused until the token request has the tag `REPEATABLE`.

**Test.** `OkHttpLookalikesTest.kt`: "a token request that shares a payment's empty body does not become the payment".
