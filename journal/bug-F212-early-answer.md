# F212: An upload that was answered early was cut

The second client tester found it. The app closed a 202, or OkHttp a 303, and the backend got a tenth of the upload.

**Cause.** Closing a response released its stream, and with it the upload.

**Fix.** An edge ends an early response only once the upload is over. So a success of known length, up to 256 KiB, is read to its
end before the app gets it, and a failure there fails the call. Any other is read on in the background after it is closed, for as
long as the upload would take at 16 kbit/s.

**Cost.** `execute()` waits for a short response's body. The fix is not whole, as the client has no signal that an upload has
arrived: a failure in the background is not reported, and an early response over 256 KiB that is closed still cuts its upload.

This fix caused F241 and F242, whose entries say how it was narrowed.

**Test.** `OkHttpBodiesTest.kt`: "an upload is whole although its early answer is closed", with and without a length.
