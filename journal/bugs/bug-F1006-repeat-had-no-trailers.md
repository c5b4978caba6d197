# F1006: A repeat's answer had no trailers

The outside test of the JVM bindings showed it. Under a retry interceptor, gRPC's `ABORTED` became `INTERNAL`.

**Cause.** The copy of the first response had none.

**Fix.** The copy went with [F996](bug-F996-write-answered-from-memory.md). The repeat fails as `UNAVAILABLE`, and says how to make it repeatable.

**Cost.** The app does not get the first gRPC status from such an interceptor.

**Test.** `ride/GrpcTest.kt`: "an interceptor's second try of a unary call has its trailers, or with no tag is refused as unknown".
