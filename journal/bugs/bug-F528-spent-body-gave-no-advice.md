# F528: A wrapped payment whose body was spent failed with no advice

A second reading found it. The body could be read only once, and did not say so.

**Cause.** The wrapper was read first, which spent the app's body. With no stated length the payment was then fixed as an empty one, which a retry matched.

**Fix.** The app's body is read first. If the two cannot both be read, the refusal says what to change.

**Test.** `OkHttpDeclarationsTest.kt`: "a wrapper around a payment's body that can be read only once is refused, with advice, on every pass".
