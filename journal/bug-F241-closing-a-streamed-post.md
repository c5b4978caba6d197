# F241: Closing a POST's streamed response did not end it

The client's fix tester found it. The backend was still generating 15 s after `close()`. The fix of F212 caused it, and no
release has it.

**Cause.** Every success of a keyless request with a body was taken as maybe early, and read on for as long as the upload might
take.

**Fix.** A body of up to 1 KiB leaves with its head, so its answer is not early. An event stream is ended at once. Any other
response of unknown length is ended once its data lags 2 s behind 16 kbit/s. `Client::finish_uploads` was no help: it leaves out
edges, where only the response's end shows that the backend has the upload.

**Cost.** Closing an event stream that was sent early cuts its upload, as in 0.2.0. The rule for other streams is a guess: a
silent one lasts until its next data, and a fast one for 256 KiB, both within the upload's allowance.

**Test.** `OkHttpAnswersTest.kt`: "closing a POST's stream of events ends it at the backend", and the same for lines.
