# F1007: An interceptor's key made a stream hang

The outside test of the JVM bindings showed it. A two-way gRPC stream had no echo and no error.

**Cause.** An edge reads a keyed body whole.

**Fix.** A duplex body with a key is refused. To drop the key would set aside what the app asked for.

**Cost.** Such an interceptor must skip streams.

**Test.** `StreamsTest.kt`: "a duplex body that an interceptor keys, or copies into another, is refused".
