# F357: A short body was lost behind an early 201, 302 or 303 of unknown length

The clients tester found it. OkHttp closes a redirect unread, and the backend was reset before it had read 1,000 bytes.

**Cause.** Of dropped responses with no length, the edge read on only a 202, as any other might be a stream that only a reset ends.

**Fix.** Only a 200 is taken for such a stream.

**Cost.** A stream that answers an upload with another success is cancelled after 30 s or 8 MiB, and not at once.

**Test.** `told_uploads::a_dropped_201_or_redirect_of_unknown_length_is_read_on`.
