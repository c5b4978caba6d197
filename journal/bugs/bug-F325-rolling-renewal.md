# F325: Payments stopped for a minute during a rolling renewal

The tester of [F273's fix](bug-F273-renewed-certificate.md) found it. A phone left a renewed edge, and then refused a sound one.

**Cause.** One edge's mismatch was held against every edge with that certificate.

**Fix.** Such a verdict holds only for its own address.

**Test.** `OkHttpTrustTest.kt`: the second half of "payments go on after the edge's certificate has been renewed".
