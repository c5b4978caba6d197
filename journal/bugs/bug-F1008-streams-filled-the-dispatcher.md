# F1008: Five gRPC streams stopped every enqueued call

The outside test of the JVM bindings showed it. A payment neither left nor timed out.

**Cause.** Each stream was read inside OkHttp's callback, and kept a place in the dispatcher.

**Fix.** Streams are executed on the channel's own threads, since one may wait long for its head too. A latest value keeps the queue, which gives its order.

**Cost.** The dispatcher does not limit streams.

**Test.** `ride/GrpcTest.kt`: "open streams take none of the dispatcher's places".
