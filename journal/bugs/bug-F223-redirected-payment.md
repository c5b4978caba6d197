# F223: A payment that followed a 307 could not be resumed

The second client tester found it. Resuming gave 422 in place of the receipt.

**Cause.** The key had been used at a path that the app never saw.

**Fix.** That of [F85](bug-F85-redirected-resume.md).

**Cost.** That of F85. The case waits for the redirect to be followed, so it can no longer run. The copy of F86's case covers it.

**Test.** `OkHttpRepeatsTest.kt`: "a payment's 307 goes to the app".
