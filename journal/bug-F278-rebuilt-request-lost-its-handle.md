# F278: A payment was charged again if an interceptor built its request afresh

The second clients tester found it. The new request had no tags, so its route drew a new key, while the failure carried the app's handle.

**Cause.** The handle was read only from the request as it arrived.

**Fix.** A write with the app's body object gets its tags back. One with another body is refused, as below. While the
app has given a key, no other request of the call gets one from its route, so a payment that has changed past knowing is turned away by the edge.

**Cost.** In such a call, a token request to a route with `require_key` needs the tag `REPEATABLE`.

**Test.** `OkHttpLookalikesTest.kt`: "a payment keeps its tags through an interceptor that builds it afresh", in two places, and "a payment that
is built afresh past knowing gets no new key".

## An envelope on an open route

The tester of this fix charged twice with an interceptor that changed the path and the body too, to a route that requires no key. That
request was taken for a token request. Until the app's handle has been sent, any write without a handle is now refused unless it is `REPEATABLE`,
which is the cost. The second test above has that route too.
