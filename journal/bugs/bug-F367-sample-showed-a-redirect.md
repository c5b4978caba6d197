# F367: The Kotlin sample showed a receipt for a payment that had not run

The third client tester found it. The route had 307 in `refused_statuses`.

**Cause.** The sample took every response for the outcome. A redirect with the verdict `invalid` is the one that is not.

**Fix.** It looks at the verdict.

**Cost.** None.

**Test.** `SampleTest.kt`: "the sample shows no receipt for a payment that was sent on unrun".
