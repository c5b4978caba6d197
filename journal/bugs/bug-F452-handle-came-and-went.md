# F452: A handle that one interceptor put on and the next dropped was never seen

[The crossed stacks](../okhttp.md#crossing-the-interceptors) found it, and [F355](bug-F355-interceptors-handle-was-lost.md) had foreseen it. Each resume charged again.

**Cause.** Larkwire saw a request only at its own interceptor and after the last.

**Fix.** It also sees what each later interceptor is given. The cost is a stack frame for each, and [a refused token request](bug-F455-token-before-an-inner-outbox.md).

**Test.** `OkHttpStacksTest.kt`, with an outbox and a rebuilder after Larkwire's interceptor.

**What cannot be fixed.** If both stand before it, the handle has gone before any of Larkwire's code runs, and OkHttp keeps no way back to an earlier stage's request.
