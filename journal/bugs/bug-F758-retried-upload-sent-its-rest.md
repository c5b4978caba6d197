# F758: A retried upload of unknown length sent only its rest

A tester found it by reading. An edge refused an upload midway, an interceptor tried again, and the backend got what was left of the source, with a 200.
[Streaming uploads](../okhttp-uploads.md) caused it, and no release has it.

**Cause.** A body that did not say `isOneShot` was taken at its word, as in OkHttp. But the usual body around an `InputStream` does not say so, and 0.3.0 had kept it whole.

**Fix.** A body of unknown length is copied to its end, up to 8 MiB, even once its request has failed. A longer one is written again only if it was read to its end, and must
then be as long. After one was cut short, the call sends no other of unknown length.

**Cost.** Such an upload's failure is reported only once its source has ended or given 8 MiB, unless the call is cancelled.

**Test.** `OkHttpUploadsTest.kt`: "so is one that does not say that it is one-shot", and the test after it.

A reader then found two more ways (F734): a new wrapper of a spent source, and a sized body whose length a network interceptor hides. Plain OkHttp loses data in both.
So the rule now also holds for the body that really leaves: with no stated length, it may not be shorter than an earlier try's, or follow one that lost its start.
The test is "a retry that wraps a spent source anew fails".
