# F242: A POST's status waited for its body

The client's fix tester found it. A 200 with a slow or cut body reached the app as a timeout or an unknown outcome. The fix of
F212 caused it, and no release has it.

**Cause.** A short success was read to its end before the app got it, in case it was early.

**Fix.** The interceptor reads nothing ahead. It waits only for [the upload](bug-F212-early-answer.md).

**Test.** `OkHttpAnswersTest.kt`: "a POST of 14 bytes has its status although its answer is quiet", also cut, and with 200,000
bytes.

That test first failed now and then: its backend cut the answer at once, and the edge's reset could overtake the head. A wait of
half a second was added, but to the backend's GET, which the test does not use. The backend now cuts when the test says so.
