# F168: A certificate check in an interceptor was skipped

The trust tester found it. An imitation of a Certificate Transparency interceptor took the connection for plain HTTP.

**Cause.** The connection showed a plain socket and no certificates.

**Fix.** Larkwire connects before the network interceptors run ([F165](bug-F165-own-trust-manager.md)). They see the real chain,
and the `SSLSocket` of the app's own handshake. Once they have looked, the request goes to no other certificate.

**Cost.** Such a request cannot fail over to an edge with another certificate. The socket is closed, so setting its options
throws.

**Test.** `OkHttpTrustTest.kt`: "an app with an interceptor that checks certificates refuses the edge".
