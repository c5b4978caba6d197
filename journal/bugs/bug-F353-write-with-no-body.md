# F353: A write with no body ran twice, or lost its handle, if an interceptor changed its path

The third client tester found it. The fix of F322 caused the lost handle, and 0.2.0 also ran such a write twice.

**Cause.** One test of likeness decided both what is held back and what is given a key. F322's fix loosened it for empty bodies, which was safe only for the second.

**Fix.** There are two tests. One empty body object is enough to hold a request back, unless only one of the two is `REPEATABLE`. It is not enough for a key.

**Cost.** A token request that shares the payment's empty body object needs that tag again, so F322's test now gives it the tag.

**Left.** A payment with a key and no body is refused if an interceptor changes its path by more than a prefix. It equals a token request that is
built from it with `newBuilder()`, and to give that the key would answer wrongly (F89).

**Test.** `OkHttpLookalikesTest.kt`: "a write with no body runs once, and keeps its handle, at a path that an interceptor gives it".
