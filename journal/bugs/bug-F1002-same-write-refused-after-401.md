# F1002: OkHttp could not repeat a write after a 401

The outside test of the JVM bindings showed it. Behind a gzip interceptor the repeat was refused, and the call then waited for dead edges.

**Cause.** Bodies that OkHttp sent were compared as objects, and any failure at the fallback sent the call back to the edges.

**Fix.** They are hashed too. A call goes back only if the fallback has not answered, and no rule has refused it.

**Cost.** A repeat in a new body is held in memory, up to 8 MiB.

**Test.** `OkHttpExitTest.kt`: "after a 401, OkHttp itself sends the same bytes in a new body, and no others".
