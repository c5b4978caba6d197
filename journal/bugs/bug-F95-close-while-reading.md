# F95: Closing a response crashed its reader

The bindings tester found it. The reader got an `IllegalStateException` on OkHttp's thread.

**Cause.** Closing destroyed the native call without cancelling it, and the reader then used it.

**Fix.** Closing cancels first, under a lock, and a read of a closed call is an `IOException`.

**Cost.** Not measured.

**Test.** `OkHttpBodiesTest.kt`: "closing a response ends a read on another thread".
