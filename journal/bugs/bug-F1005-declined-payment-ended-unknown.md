# F1005: A payment that was declined after a new token ended as unknown

The outside test of the JVM bindings showed it. Both attempts were refused with proof, yet the app got no 402.

**Cause.** Every send of a handle but the first was a resumption.

**Fix.** A ledger's refusal of a handle's only use gives that use back, in the Rust client too. A resumed payment's failure has the status.

**Cost.** None known.

**Test.** `OkHttpEndingsTest.kt`: "a fresh payment that is declined after a new token gets that refusal", and the next.
