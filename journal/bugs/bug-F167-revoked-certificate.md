# F167: A revoked certificate was accepted

The trust tester found it. The app's revocation list named the edge's certificate.

**Cause.** A standard manager with the right roots was taken to have no other rules.

**Fix.** That of [F165](bug-F165-own-trust-manager.md).

**Cost.** That of F165. A certificate that is revoked after it was accepted is used for up to an hour.

**Test.** `OkHttpTrustTest.kt`: "an app with a revocation list refuses the edge".
