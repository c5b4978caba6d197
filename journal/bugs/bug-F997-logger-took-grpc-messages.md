# F997: A logger took a gRPC stream's messages

The outside test of the JVM bindings showed it. The server got two of three messages, and the call ended as OK.

**Cause.** The body gave its messages to whichever sink came last.

**Fix.** A second writing fails the call. So does an interceptor that replaces a duplex body with a copy, with any gRPC library.

**Cost.** Streams fail under such an interceptor.

**Test.** `ride/GrpcTest.kt`: "a stream whose messages an interceptor has read fails".
