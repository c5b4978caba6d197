# F390: A write to `/` under a new base path ran twice, or lost its handle

The tester of the client's fixes found it. The fix of F356 caused it.

**Cause.** That fix changed the test that holds requests back, along with the one that gives them a key. It was F353's mistake again, made in the same hour.

**Fix.** Only the second leaves out the root.

**Cost.** None.

**Test.** `OkHttpLookalikesTest.kt`: "a write to the root keeps its handle under a new base path and body".
