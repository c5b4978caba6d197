# F86: A failure carried another request's handle

The bindings tester found it. After a 307 and a retry, the failure had the handle of the redirect's key, and resuming with it
charged again.

**Cause.** One call had two keys for one payment, and a failure took the handle of whichever request came last.

**Fix.** A payment is no longer redirected ([F85](bug-F85-redirected-resume.md)). Every failure takes the handle of the request
that the app made, or none if that had no key.

**Cost.** That of F85. The first case waits for the redirect to be followed, so it can no longer run. A copy in which the app
follows the 307 passes, on one host and on two.

**Test.** `OkHttpRepeatsTest.kt`: "a failure has the handle of the app's request, and never another's".
