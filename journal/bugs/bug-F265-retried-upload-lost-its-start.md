# F265: A retried one-shot upload lost its start

The fixer of F245 found it by reading. In the test, 3,300,000 of 12,000,000 bytes arrived, and the call got a 200.

**Cause.** The interceptor reads 8 MiB of a body of unknown length to learn whether it is too long. It let go of that start when a
pass ended, also if OkHttp had not connected. Plain OkHttp would not have touched the body by then.

**Fix.** The start is kept for the call's next pass. A retry with another body object of unknown length may be a new wrapper of the same source,
so it is refused.

**Cost.** Nothing tells an interceptor that no retry will come, so 8 MiB and a thread stay for a minute after such a failure. A later retry
is refused, and so is a new wrapper of a body that could be written again.

**Test.** `OkHttpUploadsTest.kt`: "a long one-shot upload is whole after OkHttp could not connect", and the test after it.

The fix is superseded by [okhttp-uploads.md](../okhttp-uploads.md), which reads no body ahead. The tests stand.
