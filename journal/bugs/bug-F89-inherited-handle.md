# F89: A token request took a payment's key

The bindings tester found it. An interceptor built its token POST with `newBuilder()`, which keeps tags. The token's response was
stored as the payment's.

**Cause.** The tag's handle went on any write of the call. An inherited `Idempotency-Key` did the same.

**Fix.** A key stays with requests that have the path or the body of its owner. Once the owner has been answered, others lose the
key. Before that they are refused, since they might be the payment in another form.

**Cost.** An interceptor that changes both the path and the body of a request with the app's key is refused, unless the new path
ends with the old.

**Test.** `OkHttpRepeatsTest.kt`: "a token request that is built from a payment does not take its key", and the test after it.

## A token request to the payment's own path

If it inherits the payment's key and goes first, it is still taken for the payment.

**What was tried, and undone.** The app's key was allowed only with the app's body, or a copy that was equal as it was or after gunzip.
That refused every application interceptor that signs or encrypts a body, and even a wrapper for a progress bar, which was worse than the bug.

**Why no fix is possible.** One interceptor calls `newBuilder().post(signed)`, and another `newBuilder().post(tokenRequest)`. Both give the call's first
request the app's URL, headers and tags, and a body that Larkwire cannot read the meaning of. The first must be sent with the key and the second must not,
and that is decided before anything else of the call is seen. To refuse both breaks signing interceptors, which 0.2.0's manual promises to keep working.

The payment that follows is refused, so nothing is charged twice. A token request that is built afresh, with a body of its own, never gets the handle.

The third client tester checked this. It noted that a signer has read the app's body and a token request has not. A body logger reads it too, and the
interceptor would have to stand first and hide the body's class, so that would be one more guess.

**Test.** `OkHttpLookalikesTest.kt`: "a payment with a handle runs once through an interceptor that signs its body", the same with a key, and the test before them.
