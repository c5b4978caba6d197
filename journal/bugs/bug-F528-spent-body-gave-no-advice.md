# F528: A wrapped payment whose body was spent failed with no advice

A second reading found it. The body could be read only once, and did not say so.

**Cause.** The wrapper was read first, which spent the app's body. With no stated length the payment was then fixed as an empty one, which a retry matched.

**Fix.** If the two cannot both be read, the refusal says what to change. A body of no stated length that differs from its replacement at its first reading ends the payment for that call. To read the app's body first was not enough: a wrapper of unknown length has been read before that.

**Test.** `OkHttpDeclarationsTest.kt`: "a wrapper around a payment's body that can be read only once is refused, with advice, on every pass".
