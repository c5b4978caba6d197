# F324: A keyed stream was refused behind a wrapper

The tester of [F89's fix](bug-F89-inherited-handle.md) found it. It always ended as not processed.

**Cause.** The app's key went only with a body that could be compared with the app's.

**Fix.** That rule was undone. [One write a call](../one-write.md) compares bodies again, so such a payment is refused by design: see [F528](bug-F528-spent-body-gave-no-advice.md), which has the test.
