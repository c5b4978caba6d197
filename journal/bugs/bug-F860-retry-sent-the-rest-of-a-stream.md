# F860, F861: A retry sent what was left of a duplex or one-shot body

An interceptor retried a gRPC client stream, tagged `REPEATABLE`, whose edge was killed. The backend got messages 13 to 24 of 25 as a whole stream, and the app got `OK`.
The same held with no tag after an edge's refusal (F860). And a one-shot body that took 5 bytes of a longer source was retried after a rate limit: the backend
got `part2` in place of `part1`, with a 200 (F861).

**Cause.** The [one-write rules](../one-write.md) ask whether a second run is harmless, and not whether the body is still there.
[F758](bug-F758-retried-upload-sent-its-rest.md) asked that only of a body that has no length and is not duplex. A stated length was taken to catch a spent source, but a longer source fills it again.

**Fix.** A body that may not last is copied, or has one turn. A one-shot body gets the copy that one of unknown length has. A call admits one duplex body, whether Larkwire or OkHttp would send the second.

The copy alone was not enough, as a second reading found: an interceptor's wrapper hides the one-shot body from it. So where the app's own body is one-shot, every later try must also have the first one's bytes.

Two others were weighed. Refusing every second writing of a one-shot body would fail apps that set `isOneShot` only to stop OkHttp's retries.
A guard in `GrpcChannel` was built and removed: it helps no other gRPC library, and plain OkHttp fails such a call by itself, with an `IllegalStateException`.

**Cost.** A one-shot body holds up to 8 MiB more, and a longer one is not retried. A duplex body that could start again no longer follows a 401 or a 307.

**Tests.** `StreamsTest.kt`: "a retry never sends the rest of a duplex body, through Larkwire or through OkHttp".
`OkHttpUploadsTest.kt`: "a retry of a one-shot part of a longer source sends that part, and not the next", and the test after it, of wrappers. All failed before.
