# F278: A payment was charged again if an interceptor built its request afresh

The second clients tester found it. The new request had no tags, so its route drew a new key, while the failure carried the app's handle.

**Cause.** The handle was read only from the request as it arrived.

**Fix.** A write with the app's body object gets its tags back. One with another body is [refused](bug-F319-enveloped-payment.md). While the
app has given a key, no other request of the call gets one from its route, so a payment that has changed past knowing is turned away by the edge.

**Cost.** In such a call, a token request to a route with `require_key` needs the tag `REPEATABLE`.

**Test.** `OkHttpLookalikesTest.kt`: "a payment keeps its tags through an interceptor that builds it afresh", in two places, and "a payment that
is built afresh past knowing gets no new key".
