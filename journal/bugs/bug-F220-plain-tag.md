# F220: `tag(handle)` was ignored, and the payment charged again

The second client tester found it. The resumed request got a new key from its route.

**Cause.** OkHttp files that tag under `Object`, and only `Handle` was read.

**Fix.** Both are read, for a `Kind` too.

**Cost.** None.

**Test.** `OkHttpRepeatsTest.kt`: "tags count with or without their class".
