# F1385: An interceptor's retry turns a write's 500 into an unknown outcome

It was found by reading. Plain OkHttp runs the write twice and gives the second 500. Larkwire runs it once, and fails the call with `status` 500.

**Cause.** The interceptor has closed the first response, and its second `proceed` is refused. [F1006](bug-F1006-repeat-had-no-trailers.md) is the same for gRPC.

**Why it stayed.** That `proceed` can send, answer from memory or fail. Sending may run the write twice. Answering from memory was built, and gave wrong answers ([F996](bug-F996-write-answered-from-memory.md)).

**Fix.** A repeat that is the same in every header and byte gets the same failure: [interceptors-turns.md](../interceptors-turns.md).

**Test.** `OkHttpTurnsTest.kt`: "a retry of a write's 500 gets that 500 again".
