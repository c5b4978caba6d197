# F322: A shared empty body barred a POST

The tester of [F87's fix](bug-F87-signed-retry.md) found it. It ended as unknown after a token request with the same constant.

**Cause.** One body object counted as a likeness even if it was empty.

**Fix.** An empty one counts only at the same path or after a redirect. That caused F352 and [F353](bug-F353-write-with-no-body.md), whose fix replaces this one.

**Test.** `OkHttpLookalikesTest.kt`: "a token request with no body is not a payment with none".
