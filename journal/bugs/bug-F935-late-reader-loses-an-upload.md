# F935: a backend that read later than `body_timeout` lost an upload that had got 200

The journal suspected it, and an outside test showed it. It got 124,750 of 140,000 bytes.

**Cause.** The success was passed on once the edge's kernel had the body, and the later reset discarded what was still there.

**Fix.** The success waits until the backend's side has acknowledged all of it. See [framing](../framing.md).

**Test.** `framing::an_upload_that_got_a_success_is_there_however_late_its_backend_reads`.

**Cost.** Such an upload now ends as unknown, as longer ones did. A success that comes before its upload's end may wait 10 ms more.

## Over HTTP/2

There the cancellation is a reset, at which a server discards what its handler has not read.

**Fix.** The stream now stays open for as long as its backend is silent (`backend/unread.rs`).

**Test.** `late_readers::an_unread_upload_whose_success_was_passed_on_is_not_cancelled_over_http2`.

**Cost.** Handlers that hang after a success's head can hold a quarter of `max_open`, and a drain until its limit.

**What is left.** The stream is still reset if its backend writes on without ending, if places or descriptors run short, or when the edge stops. HTTP/2 does not show that a handler has read a body. So one that writes before it reads looks like an endless event stream, and never to reset it would leave every abandoned event stream running.
