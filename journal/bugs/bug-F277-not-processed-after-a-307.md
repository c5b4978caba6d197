# F277: A call was not processed, though its POST had run and answered 307

The second clients tester found it. The redirect's target was down, and the app was told that it could send the POST again.

**Cause.** One flag said both that a follow-up may leave and that the request had not run. A 307, 308 or 4xx with no verdict justifies
only the first. For the same reason, a retry interceptor could send that POST again.

**Fix.** Such an answer makes any later failure of the call unknown. A retry gets the same redirect with nothing sent, and one
that has changed is refused.

**Cost.** A failure after a backend's keyless 401 or redirect is unknown, also when nothing ran.

**Test.** `OkHttpFollowUpsTest.kt`: "a POST that ran and was sent on to nowhere is in doubt, and runs once", with no retry and with two kinds.
