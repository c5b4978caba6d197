# F1006: A repeat's answer had no trailers

The outside test of the JVM bindings showed it. Under a retry interceptor, gRPC's `ABORTED` became `INTERNAL`.

**Cause.** The copy of the first response had none.

**Fix.** The copy went with [F996](bug-F996-write-answered-from-memory.md). The repeat fails as `UNAVAILABLE`, and says how to make it repeatable.

**Second fix.** The app then got no gRPC status from such an interceptor. An exact repeat of a failure now gets it again, with its trailers: [interceptors-turns.md](../interceptors-turns.md).

**Test.** `ride/GrpcTest.kt`: "an interceptor's second try of a unary call has its trailers, but with no tag a success is refused as unknown".
