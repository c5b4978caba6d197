# F89: A token request took a payment's key

The bindings tester found it. An interceptor built its token POST with `newBuilder()`, which keeps tags. The token's response was
stored as the payment's.

**Cause.** The tag's handle went on any write of the call. An inherited `Idempotency-Key` did the same.

**Fix.** A key stays with requests that have the path or the body of its owner. Once the owner has been answered, others lose the
key. Before that they are refused, since they might be the payment in another form.

**Cost.** An interceptor that changes both the path and the body of a request with the app's key is refused, unless the new path
ends with the old. One case is still not told apart: a token request that is sent first, to the payment's own path, with the
payment's tags.

**Test.** `OkHttpRepeatsTest.kt`: "a token request that is built from a payment does not take its key", and the test after it.
