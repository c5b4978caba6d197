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

That fix took such a request for the payment with a signed body, and the two cannot be told apart. Both are now refused before
they leave: the app's key goes only with the app's body, or with a copy that is equal as it is or after gunzip.

**Cost.** An application interceptor can no longer sign or encrypt the body of a request with the app's handle or key. A network
interceptor can, as it sends no other request. The app's body is written once more to compare a copy.

**Test.** `OkHttpLookalikesTest.kt`: "a token request to the payment's own path does not get its key", and the test after it.

The tester of that fix found that it refused a plain wrapper of a stream, as for a progress bar: the stream was spent and could not be compared.
Being spent now counts as the sign that this request has drawn on it, at the payment's own path. The app's body is written at most once for this,
also if it is one-shot. The test is "a payment from a stream keeps its key through a wrapper, and lends it to no other body".
