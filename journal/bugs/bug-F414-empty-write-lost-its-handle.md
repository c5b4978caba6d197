# F414: A payment with an empty body failed with no handle at a second path

The tester of F391's fix found it, and that fix caused it. It showed after a 401, and after a redirect and a retry.

**Cause.** The call's handle was that of a write which was like the last request with the app's body. An empty body was no likeness, so a later request, even a refused one, hid the write that had run.

**Fix.** Whose a write is, is noted when it is first sent, and from its pass, so a redirect changes nothing. A write with the app's body object is the app's. It stops being so
only if it has succeeded with just an empty body in common, and the app's request then comes. Such a write also keeps the tag `PAYMENT`, which it used to lose after a 401.

**Cost.** A token request after a 401 that shares the empty body, has no tag and fails lends its handle, as one before the payment does ([F415](bug-F415-token-lent-its-handle.md)).
With such a token request the payment was refused already.

**Test.** `OkHttpLookalikesTest.kt`: "a payment with an empty body has its handle at a second path", and "a redirected POST with an empty body has its handle after a retry with another query".
