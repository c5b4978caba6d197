# F417: Two sound writes were refused

The tester of the fixes of F392 and F393 found it, and those caused it.

**A second DELETE with a key of its own** is fixed. Two absent bodies made it the first under a new key. They now do so only at the same path.
It costs nothing. The test is "DELETEs with no body and keys of their own each run", in `OkHttpLookalikesTest.kt`.

**A payment with a new path and a new body** is still refused, and no fix is possible. An interceptor that rewrites both calls `newBuilder().url(a).post(b)`, and so does
one that builds a token request from the payment ([F416](bug-F416-token-took-an-interceptors-handle.md)). To match the last part of the path would be one more guess.

If two interceptors after Larkwire's each change one of the two, the step between them is now seen, and an interceptor's handle follows. The test is "an interceptor's handle stays through a new path and then a new body".
