# F527: Another call's failure in a duplex body crashed the call

A second reading found it. It threw `IllegalStateException`, which ends a dispatcher's thread.

**Cause.** What `writeTo` threw was taken for the request's own outcome.

**Fix.** Only the wait for the head gives that outcome. Any other failure leaves the stream in doubt.

**Test.** `StreamsTest.kt`: "another call's failure in a duplex body leaves the stream in doubt".
