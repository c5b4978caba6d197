# F415: A token request that failed lent the call its handle

The tester of F391's fix found it. The token request shared the payment's empty body object, and `status` then reported the token.

**Cause.** It may equally be the payment at a new path, and it was sent although it lacked the payment's tag.

**Fix.** If the app's request is marked as a payment, a write with its empty body at another path is refused unless it keeps the marks, has its own key, or is `REPEATABLE`.
[The crossed stacks](../okhttp.md#crossing-the-interceptors) showed that this also charged twice: after a resume's 401, such a write lost the handle and was sent without it.

**Cost.** A bodiless payment with a key cannot move to another path after a 4xx. A token request that shares its body needs the tag, which it did on a first send already.

**Test.** `OkHttpLookalikesTest.kt`: "a token request that shares a payment's empty body does not become the payment", which now demands that nothing is sent, and
"a resumed payment with an empty body is not sent without its key after a 401".

**What cannot be fixed.** If only its route marks the payment, that token request equals the payment behind a path rewriter, in every field. One must have the handle
([F353](bug-F353-write-with-no-body.md)) and the other must not. To refuse both would stop each bodiless POST behind a rewriter. Likewise a payment with a new path and a new body equals a token request, and gets no handle.
