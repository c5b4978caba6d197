# F242: A POST's status waited for its body

The client's fix tester found it. A 200 with a slow or cut body reached the app as a timeout or an unknown outcome. The fix of
F212 caused it, and no release has it.

**Cause.** A short success was read to its end before the app got it, in case it was early.

**Fix.** After an upload of over 1 KiB, the interceptor waits 100 ms at most for the stated length. Only if all of that has come
does it wait for the response's end, which then nothing but the upload holds up. A slow or cut body is left to its reader.

**Cost.** If an early answer's body takes over 100 ms and the app closes it unread, the upload goes on in the background, and
its failure is not reported.

**Test.** `OkHttpAnswersTest.kt`: "a POST of 14 bytes has its status although its answer is quiet", also cut, and with 200,000
bytes.

That test first failed now and then: its backend cut the answer at once, and the edge's reset could overtake the head. The backend now
cuts half a second later. The assertions are the same.
