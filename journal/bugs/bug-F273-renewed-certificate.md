# F273: Payments stopped after the edge's certificate was renewed

The second clients tester found it. Every tagged payment failed with "it has another certificate over TCP", until the app restarted. The
fix of F165 caused it, and no release has it.

**Cause.** The app's socket factory must accept the certificate that Larkwire has met. A connection keeps its old one, and so does every
session that is resumed from it.

**Fix.** On such a mismatch the client retires those connections, drops their tickets and dials again. Asking only the trust
manager about the old certificate was rejected: OkHttp 3 shows none, and the old one expires.

**Cost.** A full handshake. A server that really has two certificates is still refused, and is dialled again once a minute.

**Test.** `OkHttpTrustTest.kt`: "payments go on after the edge's certificate has been renewed".
