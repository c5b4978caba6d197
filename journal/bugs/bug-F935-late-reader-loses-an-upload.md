# F935: a backend that read later than `body_timeout` lost an upload that had got 200

The journal suspected it, and an outside test showed it. It got 124,750 of 140,000 bytes.

**Cause.** The success was passed on once the edge's kernel had the body, and the later reset discarded what was still there.

**Fix.** The success waits until the backend's side has acknowledged all of it. See [framing](../framing.md).

**Test.** `framing::an_upload_that_got_a_success_is_there_however_late_its_backend_reads`.

**Cost.** Such an upload now ends as unknown, as longer ones did. A success that comes before its upload's end may wait 10 ms more.

## Over HTTP/2

There the cancellation is a reset, at which a server discards what its handler has not read.

This form stayed open through 0.5.0. The last section says what ended it.

**A failed attempt.** The edge kept the stream open for as long as its backend was silent, up to a quarter of `max_open`. Abandoned event streams then used up nginx's connections, and every payment got 503 ([F1213](bug-F1213-held-answers-use-up-a-backend.md)). It was undone.

**Why no rule at the edge serves both.** HTTP/2 does not show that a handler has read a body: a server may send WINDOW_UPDATE when it buffers one, or send none for a small one. So a handler that has yet to read sends the same frames as one that has read and will never end. Any limit of time cuts some late reader, and with none the others pile up. A limit by count would have to be below the backend's own, which the edge does not know.

**The two runs, recorded.** A bare HTTP/2 client sent 7,000 bytes to Node 20's server. Its handler answered 200, wrote one byte and never ended. In one run it read the body at once, and in the other only after the client had given up.
Until then the server sent the same 38 bytes in both. The first needs its stream ended, and the second needs it kept. No gentler end serves both:

| How the client gave up | Bytes that the late reader got |
| --- | --- |
| It did not | 7,000 |
| RST_STREAM with CANCEL | 0 |
| RST_STREAM with NO_ERROR | 0 |
| A TCP FIN, with or without GOAWAY | 0 |

**Why refusing both is worse.** That means passing on no success until its response has ended. Every event stream or progress report that answers an undeclared POST would then show nothing until its end, and one with no end would fail,
although its backend had read the body first. Now a client that reads the response on sees it fail, so only one that takes the head for the result is misled.

## The end of it

All attempts had tried to keep the upload. The wrong answer was only the edge's claim, `larkwire-upload: over`. The edge now leaves that out while an HTTP/2 backend's response is open, and Larkwire's client then waits for the response's end.
The reset stays, so no stream piles up. Event streams, gRPC and other clients still get the head at once, which answers most of the objection above. HTTP/1.1 keeps the claim, since the backend's kernel has acknowledged the body.

**Test.** `late_readers::an_app_is_told_of_no_success_while_an_http2_backend_can_lose_its_upload`.

**Cost.** An app that reads a slow answer to a write from an HTTP/2 backend must declare a stream.
