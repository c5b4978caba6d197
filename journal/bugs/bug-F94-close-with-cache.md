# F94: With a cache, closing an event stream never returned

The bindings tester found it. `close()` was still downloading after 20 s.

**Cause.** The cache bounds its drain with the source's timeout, and ours was `Timeout.NONE`.

**Fix.** Each read keeps the source's timeout and deadline.

**Cost.** Not measured.

**Test.** `OkHttpBodiesTest.kt`: "an event stream that the cache is storing can be closed", and "a source's own timeout is kept".
