# F101: `cancel()` did nothing between reads

The bindings tester found it. Twenty cancelled downloads went on to fill their windows.

**Cause.** Cancellation was polled only during a read.

**Fix.** It is polled for as long as the response is open, from one thread of the library's own.

**Cost.** An open response that nobody reads wakes that thread every 50 ms.

**Test.** `OkHttpBodiesTest.kt`: "cancelling ends a response that nobody is reading".
