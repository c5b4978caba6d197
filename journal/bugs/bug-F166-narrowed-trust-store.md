# F166: A narrowed JVM trust store was set aside

The trust tester found it. The edge's root was only in the system's store, and the token was sent.

**Cause.** The interceptor compared the JVM's roots with themselves, while the library used others.

**Fix.** That of [F165](bug-F165-own-trust-manager.md).

**Cost.** That of F165.

**Test.** `OkHttpTrustTest.kt`: "an app with the JVM's own trust store refuses the edge".
