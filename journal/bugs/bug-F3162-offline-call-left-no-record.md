# F3162: An OkHttp call that reached no edge left no record

The outside test of the bindings showed it, with one call that timed out and one that was cancelled.

**Cause.** The interceptor waits for a server that the app trusts before it gives the request to the client, which makes the records.

**Fix.** A failure of that wait is recorded, with its time and its cause.

**Cost.** None. The record of a call that does get through still starts after that wait.

**Test.** `TransfersTest.kt`: "a call that reaches no edge has a record".
