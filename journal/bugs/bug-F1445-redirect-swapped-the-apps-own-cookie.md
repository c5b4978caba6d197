# F1445: A Swift redirect swapped the app's own cookie for the storage's

An outside test of the bindings' fixes found it, on Linux. A task left with the app's `Cookie: session=bob`, its follow-up with the storage's `session=alice`, and the app got Alice's answer.

**Cause.** The fix of [F1154](bug-F1154-redirect-sent-a-replaced-cookie.md) took every cookie whose name was in the storage for the storage's.
It had been compared only with a stock session that has no delegate. One with a delegate keeps the request's cookie.

**Fix.** That fix is undone. A cookie counts as the storage's only if its value is the same too.

**Cost.** F1154 is open again.

**Test.** `BesideStockTest.swift`: "an app's own cookie follows a redirect although the storage has got one of its name".

**Without the fix.** With the earlier `Exchange.swift`, the test failed: it got `session=alice`.
