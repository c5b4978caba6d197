# F456: A payment with no body went to a second path without its key

The tester of the OkHttp fixes found it, and wrote the fix. An interceptor tried another path after a 4xx, and a network interceptor compressed each body. A second send charged again.

**Cause.** Two rules disagreed. One saw an empty body object and took the key off. The other saw the same compressed bytes twice, and skipped [F415](bug-F415-token-lent-its-handle.md)'s refusal.

**Fix.** A write with the app's body object whose key has just been taken off is always refused, unless it is `REPEATABLE`.

**Cost.** F415's: such a payment cannot move to another path.

**Test.** `OkHttpLookalikesTest.kt`: "a payment whose empty body a network interceptor fills is not sent without its key at a second path".
