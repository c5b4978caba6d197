# F212: An upload that was answered early was cut

Closed by [whole writes](../whole-writes.md). What follows is from before that.

The second client tester found it. The app closed a 202, or OkHttp a 303, and the backend got a tenth of the upload.

**Cause.** Closing a response released its stream, and with it the upload. Only a response's end showed that an upload had arrived.

**What failed.** The first fix read a closed response on in the background, for 256 KiB and as long as the upload would take at
16 kbit/s. It caused F241 and F242, and still cut the upload behind a long, slow or endless answer. No rule in the client can tell
an early answer from a stream that the app wants to end.

**Fix.** The edge says when the backend has been sent everything, with a mark inside the response's body, and the client holds the
head back until then. The guesses in the interceptor are gone. Holding the head at the edge was rejected on paper: a backend that
writes before it reads would deadlock, unless the edge kept its response in memory. After the mark the last bytes may still be in
the kernel, where a reset loses them. So the edge reads such a response on for up to 30 s after it is dropped. With other servers
the client waits for [its own sign of delivery](bug-F213-exit-before-the-upload.md), which over HTTP/1.1 no longer needs the response's end.

The tester of that fix lost a body of 1,000 bytes behind a closed 202, since only larger ones asked to be told. Now all do. Two of its leads were
right too: another server's 307 waited for an upload that it would never read, and an echo of the request's header was taken for the edge's mark.

**Cost.** A header each way on the bindings' keyless writes. An early answer is seen only after its upload, as in plain
OkHttp, and waits in memory, up to 64 MiB. With another HTTP/2 server a write of over 1 KiB takes a ping's round trip longer. None of this was measured.

**What cannot be fixed.** A backend has been sent a whole body, and then begins a 200 of unknown length. Either it has read the
body and streams until it is cancelled, or it has yet to read. The edge sees the same bytes and acknowledgements in both cases. Closing must end the first
(F241), so it ends the second too, as it does in plain OkHttp. Since [F419](bug-F419-closed-200-lost-a-held-body.md) it does so no sooner than 5 s after the upload. That narrows this bug and
does not end it: the case passed with its reader 2 s late, so the reader is now 8 s late.

**Test.** `OkHttpUploadsTest.kt`: "an upload is whole although its early-long answer is closed", the same for events, and "an upload that stalls
after its answer fails the call". `test_python.py`: `test_releasing_a_call_after_its_head_does_not_cut_its_upload`. Those failed before.
`told_uploads` in the edge and `after_upload` in the client cover the other protocols. With the wait taken out, two tests of each fail.
