# F1241: A tracing header stopped repeatable writes

The outside test of the bindings' fixes saw it. An interceptor before Larkwire's that only added a header failed every POST, even a `REPEATABLE` one.

**Cause.** The fix of F1000 refuses a write that was replaced unseen, since it may have lost a handle.

**Fix.** A write that the app tagged before `newCall` does no harm if it runs twice, so it leaves while it has that tag, method and URL.

**Cost.** None. Other writes are still refused in that order.

**Test.** `OkHttpEndingsTest.kt`: "a write that the app itself has tagged REPEATABLE may get a header before it".
